//! `tollgate relay status`, `statement` and `explain`, which ask a running relay.

use std::fmt::Write;
use std::future::ready;

use anyhow::Context;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tollgate_app::output::{self, Output};
use tollgate_app::status;
use tollgate_protocol::{ByteCount, Endpoint, Rate};
use tollgate_relay::{Config, EpochRecord, Overview};

pub async fn status(config: &Config, output: Output) -> anyhow::Result<()> {
    let overview: Overview = ask(config, "/v1/status").await?;
    let Overview { id, clients, streams, claim_bps, month_bytes, statement, .. } = &overview;
    let stake = overview.stake_in_words();
    let state = overview.state();
    let speed = overview.traffic_bps.last().copied().unwrap_or_default();
    let mut text = format!(
        "relay     {id}\n\
         account   {}\n\
         state     {state}{}\n\
         reached   {}\n\
         carrying  {speed} (users: {clients}, streams: {streams}); {month_bytes} this month\n\
         score     {} of {claim_bps} claimed\n\
         earned    {}, and {} held for later\n\
         stake     {stake}",
        id.account().to_bech32m(),
        if overview.exit { ", as an exit" } else { "" },
        overview.reachability.map_or("not yet".into(), |how| how.to_string()),
        score(overview.score_bps),
        statement.net_earnings(),
        statement.held_bytes,
    );
    if let Ok(link) = std::fs::read_to_string(config.data.join(super::site::LINK)) {
        write!(text, "\nyour page {}", link.trim())?;
    }
    for notice in &overview.notices {
        write!(text, "\n\n{}\n{}", notice.what, notice.advice)?;
    }
    output.show(&overview, text)
}

pub async fn statement(config: &Config, csv: bool, output: Output) -> anyhow::Result<()> {
    let epochs: Vec<EpochRecord> = ask(config, "/v1/epochs").await?;
    if csv {
        output::line(
            "epoch,end_ms,capacity_bps,signed_bytes,probe_bytes,paid_bytes,burned_bytes,held_bytes,fee,amount,returned_bytes",
        )?;
        for (record, row) in epochs.iter().filter_map(|record| Some((record, record.payout?))) {
            let score = row.capacity_bps.map_or(String::new(), |score| score.0.to_string());
            let bytes = [
                row.signed_bytes,
                row.probe_bytes,
                row.paid_bytes,
                row.burned_bytes,
                row.held_bytes,
            ];
            let bytes = bytes.map(|bytes| bytes.0.to_string()).join(",");
            let epoch = record.epoch;
            let end = record.end_ms.0;
            let fee = row.fee.0;
            let amount = row.amount.0;
            let returned = row.returned_bytes.0;
            output::line(format!("{epoch},{end},{score},{bytes},{fee},{amount},{returned}"))?;
        }
        return Ok(());
    }
    let Overview { statement, .. } = ask(config, "/v1/status").await?;
    let lines = statement.lines().into_iter().map(|line| {
        format!("{} {:<24}{:>18}{:>11}", line.sign, line.label, line.value, ByteCount(line.value))
    });
    let text = lines.collect::<Vec<_>>().join("\n");
    output.show(&json!({ "statement": statement, "epochs": epochs }), text)
}

pub async fn explain(config: &Config, epoch: Option<u64>, output: Output) -> anyhow::Result<()> {
    let epochs: Vec<EpochRecord> = ask(config, "/v1/epochs").await?;
    let Overview { latest, .. } = ask(config, "/v1/status").await?;
    let is_newest = epoch.is_none();
    let newest_first = latest.iter().chain(epochs.iter().rev());
    let wanted = newest_first.filter(|record| epoch.is_none_or(|epoch| record.epoch.0 == epoch));
    let mut measured = wanted.filter_map(|record| Some((record, record.measurement.as_ref()?)));
    let (&EpochRecord { epoch, end_ms: end, payout, .. }, measurement) = measured.next().context(
        "the relay has no such measurement: it keeps the last 24, and gets its first when a whole \
         epoch has passed since it registered",
    )?;
    let explanation = measurement.explanation();
    let remedy = measurement.remedy();
    let mut text = format!(
        "In epoch {epoch}, which ended at {}, the score is {}, of {} claimed.\n{explanation}\n{remedy}\n",
        end.utc(),
        score(measurement.capacity_bps),
        measurement.claim_bps,
    );
    writeln!(text, "{}", measurement.pull_summary())?;
    let dealt_bps = payout.and_then(|row| row.dealt_bps);
    let mut record = measurement.census.clone();
    // The last census stays in the rows until it expires, though nobody is dealt by it.
    if is_newest && record.status.in_force.is_some() && is_census_off(config).await {
        record.status.in_force = None;
    }
    let census = record.explanation(measurement.capacity_bps, dealt_bps);
    writeln!(text, "{census}")?;
    for prober in &measurement.committee {
        match measurement.reports.iter().find(|report| report.prober == *prober) {
            None => write!(text, "\n  prober {prober:.8} {:>12}  no report", "")?,
            Some(report) => {
                write!(
                    text,
                    "\n  prober {prober:.8} {:>12}  {}",
                    report.bps,
                    report.status.explanation()
                )?;
                if report.bps > measurement.claim_bps {
                    write!(text, " in a short burst, which counts only up to the claim")?;
                }
                if let Some(pull) = report.pull_bps {
                    write!(text, "; {pull} in its long download")?;
                }
            }
        }
    }
    let value = json!({
        "epoch": epoch, "explanation": explanation, "remedy": remedy, "measurement": measurement,
        "dealt_bps": dealt_bps, "census": census,
    });
    output.show(&value, text)
}

/// Whether the first validator to answer says that the census has been voted off. No row says so.
async fn is_census_off(config: &Config) -> bool {
    let Ok((_, endpoints)) = tollgate_config::load_network(&config.network) else { return false };
    let ask = async |endpoint: &Endpoint| {
        let api = tokio::net::lookup_host(&endpoint.api).await.ok()?.next()?;
        status::ask::<Value>(api, "/v1/policy").await.ok()
    };
    let mut answers = FuturesUnordered::from_iter(endpoints.iter().map(ask)).filter_map(ready);
    answers.next().await.is_some_and(|policy| policy["in_force"]["census"] == false)
}

fn score(score: Option<Rate>) -> String {
    score.map_or("withheld".into(), |score| score.to_string())
}

async fn ask<T: DeserializeOwned>(config: &Config, path: &str) -> anyhow::Result<T> {
    let api = status::find::<Overview>("relay", &config.key, &config.data, config.api).await?.api;
    status::ask(api, path).await.with_context(|| format!("the relay at {api} did not answer"))
}
