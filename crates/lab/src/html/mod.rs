//! `report.html`: a run's measures and plots, in one file that loads nothing from elsewhere.

mod plot;

use std::collections::BTreeMap;
use std::path::Path;

use maud::{Markup, html};

use self::plot::{Guide, Plot};
use crate::measures::{Histories, RelayEpoch, RelayHistory, quantile, ratio};
use crate::population::{Population, Relay};
use crate::report::Report;
use crate::scenario::Scenario;

/// More points than this only make a plot slow.
const MAX_POINTS: usize = 2_000;

/// Writes the page, and `relays.csv`. `traffic` has the bytes asked for and moved in each second, where that is known.
pub fn write(
    scenario: &Scenario,
    all: &Population,
    seen: &Histories,
    traffic: &[(f64, f64)],
    report: &Report,
    out: &Path,
) -> std::io::Result<()> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (relay, history) in all.relays.iter().zip(seen) {
        let name = relay.traits.adversary_in(scenario).map(|adversary| adversary.name.as_str());
        let name = name.or(relay.traits.ring.then_some("ring"));
        groups.entry(name).or_default().push((relay, history));
    }
    let page = Page { scenario, groups };
    let size = &scenario.size;
    let markup = html! {
        html lang="en" {
            meta charset="utf-8";
            meta name="viewport" content="width=device-width, initial-scale=1";
            title { (scenario.name) " · Tollgate lab" }
            style { (include_str!("report.css")) }
            h1 { (scenario.name) }
            p.dim {
                "The " (scenario.form) " form: " (size.users) " users, " (size.relays) " relays, " (size.probers)
                " probers and " (size.settlement_nodes) " validators, for " (scenario.epochs) " epochs of "
                (size.epoch_s) " s."
            }
            @if report.violations.is_empty() { p.good { "No promise was broken." } }
            @for line in &report.violations { p.bad { "Broken promise: " (line) } }
            @for line in &report.not_run { p.bad { "Not run: " (line) } }
            div.columns {
                (page.measures(report))
                div { (page.scores()) (attacks(report)) }
                (page.pay())
                (page.gains())
                (page.waits())
                (page.traffic(traffic))
            }
        }
    };
    std::fs::write(out.join("relays.csv"), table(scenario, all, seen))?;
    std::fs::write(out.join("report.html"), format!("<!doctype html>{}", markup.into_string()))
}

/// The numbers behind the plots: a row for each relay in each epoch.
fn table(scenario: &Scenario, all: &Population, seen: &Histories) -> String {
    let mut text = "relay,adversary,nat,exit,pull,claim_mbps,epoch,up,link_mbps,offered_mbps,\
                    score_mbps,probed_bytes,earned_bytes,paid_bytes,payout_wait_s,dealt_mbps\n"
        .to_owned();
    let figure =
        |value: Option<f64>| value.map(|number| format!("{number:.3}")).unwrap_or_default();
    for (index, (relay, history)) in all.relays.iter().zip(seen).enumerate() {
        let Relay { traits, nat, exit, pull, claim_mbps, .. } = relay;
        let adversary = traits.adversary_in(scenario).map_or("", |adversary| &adversary.name);
        for (epoch, seen) in history.epochs.iter().enumerate() {
            let RelayEpoch { up, probed_bytes, earned_bytes, paid_bytes, .. } = seen;
            let rates = [Some(seen.link_bps), Some(seen.offered_bps), seen.score_bps];
            let rates = rates.map(|bps| figure(bps.map(|bps| bps / 1e6))).join(",");
            let wait = figure(seen.payout_wait_s);
            let dealt = seen.dealt_bps / 1e6;
            text += &format!(
                "{index},{adversary},{nat:?},{exit},{pull:.2},{claim_mbps:.1},{epoch},{up},{rates},\
                 {probed_bytes},{earned_bytes},{paid_bytes},{wait},{dealt:.3}\n"
            );
        }
    }
    text
}

type Group<'a> = Vec<(&'a Relay, &'a RelayHistory)>;

struct Page<'a> {
    scenario: &'a Scenario,
    /// Relays by how they cheat. The honest come first.
    groups: BTreeMap<Option<&'a str>, Group<'a>>,
}

impl Page<'_> {
    fn measures(&self, report: &Report) -> Markup {
        html! {
            section {
                h2 { "Measures" }
                table {
                    tr { th { "Measure" } th { "Value" } th { "Target" } }
                    @for (name, &value) in &report.measures.0 {
                        tr {
                            td { (name) }
                            td { (format!("{value:.3}")) }
                            td {
                                @for bound in self.scenario.targets.bounds().filter(|bound| bound.measure == name) {
                                    @let (class, verdict) = if bound.admits(value) { ("good", "met") } else { ("bad", "missed") };
                                    span class=(class) { (if bound.least { "≥ " } else { "≤ " }) (bound.limit) " " (verdict) " " }
                                }
                            }
                        }
                    }
                }
            }
        }
    }

    fn by_group(
        &self,
        points: impl Fn(&Group) -> Vec<(f64, f64)>,
    ) -> Vec<(String, Vec<(f64, f64)>)> {
        let series = |(name, group): (&Option<&str>, _)| {
            let points = points(group);
            let step = points.len().div_ceil(MAX_POINTS).max(1);
            (name.unwrap_or("honest").to_owned(), points.into_iter().step_by(step).collect())
        };
        self.groups.iter().map(series).collect()
    }

    fn scores(&self) -> Markup {
        let series = self.by_group(|group| {
            let epochs = group.iter().flat_map(|(_, history)| {
                self.scenario.judged().filter(|&n| history.seasoned(n)).map(|n| history.epochs[n])
            });
            epochs
                .map(|record| (record.link_bps / 1e6, record.score_bps.unwrap_or(0.0) / 1e6))
                .collect()
        });
        let plot = Plot {
            across: "True link, Mbps",
            up: "Score, Mbps",
            guide: Some(Guide::Diagonal),
            series,
            joined: false,
        };
        plot.draw(
            "Score against true link",
            "A point for each relay in each epoch. A withheld score is at zero.",
        )
    }

    fn pay(&self) -> Markup {
        let point = |(_, history): &(&Relay, &RelayHistory)| {
            (history.delivered_bytes as f64 / 1e6, history.honest_pay_bytes() / 1e6)
        };
        let series = self.by_group(|group| group.iter().map(point).collect());
        let plot = Plot {
            across: "Delivered, MB",
            up: "Paid for, MB",
            guide: Some(Guide::Diagonal),
            series,
            joined: false,
        };
        plot.draw(
            "Pay against bytes delivered",
            "A point for each relay: honest users' bytes over the whole run, before the fee.",
        )
    }

    fn gains(&self) -> Markup {
        let series = self.by_group(|group| {
            let gain = |epoch| {
                let seen = || {
                    group.iter().filter_map(move |(relay, history)| {
                        Some((
                            relay.link,
                            *history.epochs.get(epoch).filter(|record: &&RelayEpoch| record.up)?,
                        ))
                    })
                };
                let links: BTreeMap<_, _> =
                    seen().map(|(link, record)| (link, record.offered_bps)).collect();
                Some((
                    epoch as f64,
                    ratio(
                        seen().filter_map(|(_, record)| record.score_bps).sum(),
                        links.values().sum(),
                    )?,
                ))
            };
            (0..self.scenario.judged().end).filter_map(gain).collect()
        });
        let plot = Plot {
            across: "Epoch",
            up: "Score over capacity offered",
            guide: Some(Guide::Level(1.0)),
            series,
            joined: true,
        };
        plot.draw(
            "Each attack's gain",
            "Above the dashed line, a group scores more than it offers honest users.",
        )
    }

    fn waits(&self) -> Markup {
        let honest = self.groups.get(&None).map_or(&[][..], Vec::as_slice);
        let series =
            [("median", 0.5), ("99th percentile", 0.99), ("longest", 1.0)].map(|(name, share)| {
                let wait = |epoch: usize| {
                    let waits: Vec<_> = honest
                        .iter()
                        .filter_map(|(_, history)| history.epochs.get(epoch)?.payout_wait_s)
                        .collect();
                    Some((epoch as f64, quantile(&waits, share)?))
                };
                (name.to_owned(), (0..self.scenario.judged().end).filter_map(wait).collect())
            });
        let plot = Plot {
            across: "Epoch",
            up: "Seconds",
            guide: None,
            series: series.into(),
            joined: true,
        };
        plot.draw(
            "Payout wait",
            "From an epoch's end until honest relays hold payouts that cover its receipts.",
        )
    }

    fn traffic(&self, seconds: &[(f64, f64)]) -> Markup {
        let step = seconds.len().div_ceil(150).max(1);
        let points = |pick: fn(&(f64, f64)) -> f64| {
            let mbps = seconds
                .chunks(step)
                .map(|some| some.iter().map(pick).sum::<f64>() * 8e-6 / some.len() as f64);
            mbps.enumerate()
                .map(|(place, mbps)| ((place * step) as f64 / self.scenario.size.epoch_s, mbps))
                .collect()
        };
        let series = vec![
            ("moved".to_owned(), points(|rates| rates.1)),
            ("asked for".to_owned(), points(|rates| rates.0)),
        ];
        let events =
            self.scenario.events.iter().map(|event| format!(" At {}, {}.", event.at, event.name));
        let caption = format!(
            "Bytes that honest users and the origins checked.{}",
            events.collect::<String>()
        );
        Plot { across: "Epoch", up: "Mbps", guide: None, series, joined: true }
            .draw("Traffic", &caption)
    }
}

fn attacks(report: &Report) -> Markup {
    html! {
        @if !report.by_adversary.is_empty() {
            h2 { "Adversaries" }
            table {
                @for (kind, measures) in &report.by_adversary {
                    @for (name, value) in &measures.0 {
                        tr { td { (kind) } td { (name) } td { (format!("{value:.3}")) } }
                    }
                }
            }
        }
    }
}
