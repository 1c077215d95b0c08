//! `tollgate mirror`: a way back in for users whose relays are all blocked.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use tokio::runtime::Runtime;
use tollgate_app::restarts::{self, Ended};
use tollgate_platform::{files, process};
use tollgate_relay::{Countries, MirrorCertificate, serve_mirror};
use tollgate_uplink::Uplink;

pub const DATA: &str = "mirror-data";

/// Forward users' sealed requests to the ledger, so that those whose relays are blocked can get new ones.
///
/// It needs no key or stake, learns of no relay, and carries no traffic.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tollgate mirror --listen 127.0.0.1:8084    Behind a web server or CDN that has HTTPS
  tollgate mirror --listen 0.0.0.0:443 --certificate fullchain.pem --key privkey.pem")]
pub struct Arguments {
    /// The network file.
    #[arg(long, default_value = "network.toml", value_name = "FILE")]
    network: PathBuf,
    /// Where to listen.
    #[arg(long, default_value = "127.0.0.1:8084", value_name = "ADDRESS")]
    listen: SocketAddr,
    /// Where to serve /health and /metrics. Keep it private.
    #[arg(long, value_name = "ADDRESS")]
    api: Option<SocketAddr>,
    /// Speak HTTPS, with this chain of certificates in PEM. A renewed one is taken up within 10 s.
    #[arg(long, requires = "key", value_name = "FILE")]
    certificate: Option<PathBuf>,
    /// The certificate's private key, in PEM.
    #[arg(long, requires = "certificate", value_name = "FILE")]
    key: Option<PathBuf>,
    /// Count users by country in /metrics, from a file like Tor's `geoip`. Repeat it for `geoip6`.
    // Off by default, since no such file comes with the program, and behind a web server every user has its address. It
    // shows in which country users have lost their relays. See journal/blackouts.md.
    #[arg(long, requires_all = ["api", "certificate"], value_name = "FILE")]
    geoip: Vec<PathBuf>,
    /// Where it keeps the newest list of validators.
    #[arg(long, default_value = DATA, value_name = "FOLDER")]
    data: PathBuf,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    restarts::run_across(Runtime::new, async || serve(&arguments).await)
}

async fn serve(arguments: &Arguments) -> anyhow::Result<Ended> {
    let stop = process::stop_signal()?;
    let files = arguments.certificate.as_deref().zip(arguments.key.as_deref());
    let certificate = files.map(|(chain, key)| read_certificate(chain, key)).transpose()?;
    let listener = tollgate_web::listen(arguments.listen)?;
    let uplink = Uplink::following(&arguments.network, None, &arguments.data)?;
    files::create_folder(&arguments.data)?;
    let now = tokio::time::Instant::now();
    let countries =
        Countries::load(&arguments.geoip, uplink.network().params(), now)?.map(Arc::new);
    if let Some(api) = arguments.api {
        crate::mirror_health::serve(api, &arguments.data, uplink.clone(), countries.clone())?;
    }
    tracing::info!(address = %listener.local_addr()?, "mirror started");
    if let Some(MirrorCertificate { pin, .. }) = &certificate {
        tracing::info!("if no authority has signed its certificate, end its address with #{pin}");
    }
    let network = uplink.network().clone();
    tokio::spawn(serve_mirror(listener, certificate, uplink, countries));
    Ok(restarts::until_ended(stop, &network, network.log()).await)
}

fn read_certificate(chain: &Path, key: &Path) -> anyhow::Result<MirrorCertificate> {
    let (certificate, follow) = MirrorCertificate::from_files(chain, key)
        .with_context(|| format!("{} and {}", chain.display(), key.display()))?;
    tokio::spawn(follow);
    Ok(certificate)
}
