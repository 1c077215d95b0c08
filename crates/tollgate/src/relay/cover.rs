//! Choosing the site that a relay stands in front of.
//!
//! There is no built-in list: a name that thousands of relays shared would itself be the signature.

use std::io::{IsTerminal, stdin};

use anyhow::Context;
use tollgate_relay::{Config, check_cover, cover_has_http3};

const ADVICE: &str = "\
A relay stands in front of a real HTTPS site: users appear to visit it, and anyone else who connects
really does. Your own site is best. Otherwise choose one that is hosted near you, is not blocked where
users live, and is not behind a large CDN. With HTTP/3 it serves users on lossy links far better.";

const RISKS: &str = "\
Anyone can reach that site from your address, unpaid, at up to 1/20 of the relay's speed. Its owner
sees your address, and may block it or complain. On a CDN, the same goes for every site there.";

const WITHOUT_HTTP3: &str = " That site has no HTTP/3, so users will get only TCP.";

const UNCOVERED: &str = "\
Warning: it has no cover site, so a censor can tell that it is not a web server. Set `cover` in its
configuration to an HTTPS site's name.";

/// Tests the configuration's cover site, or asks for one if somebody is there to answer. It returns
/// what the volunteer should know.
pub async fn choose(config: &mut Config) -> anyhow::Result<String> {
    let mut has_http3 = false;
    if let Some(site) = &config.cover {
        let failure = || format!("{site} will not do as a cover site");
        has_http3 = check(config).await.with_context(failure)?;
    } else if stdin().is_terminal() {
        has_http3 = ask(config).await?;
    }
    let remark = if has_http3 { "" } else { WITHOUT_HTTP3 };
    Ok(match &config.cover {
        Some(site) => format!("It stands in front of {site}.{remark}\n{RISKS}"),
        None => UNCOVERED.into(),
    })
}

/// Returns whether the site has HTTP/3.
async fn check(config: &Config) -> anyhow::Result<bool> {
    Ok(cover_has_http3(config, check_cover(config).await?).await)
}

async fn ask(config: &mut Config) -> anyhow::Result<bool> {
    eprintln!("{ADVICE}\n{RISKS}");
    loop {
        eprint!("Cover site (or Enter for none): ");
        let answer = stdin().lines().next().transpose()?.unwrap_or_default();
        if answer.trim().is_empty() {
            config.cover = None;
            return Ok(false);
        }
        let tried = async {
            config.cover = Some(answer.trim().parse()?);
            check(config).await
        };
        match tried.await {
            Ok(has_http3) => return Ok(has_http3),
            Err(error) => eprintln!("That will not do: {error}."),
        }
    }
}
