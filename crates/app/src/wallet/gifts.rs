//! `tollgate wallet gift --count`, `sponsor` and `gifts`: links in numbers.

use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail};
use clap::{Args, Subcommand};
use tollgate_platform::text;
use tollgate_protocol::Amount;
use tollgate_wallet::{Entrance, Gifts, Kind, Order, Row, SINGLES, State, Summary};

use super::commands::{Session, WAITING};
use crate::output::{self, error_line, spinner};
use crate::owner::{GiftsAction, Reply, Report, Request};
use crate::{actions, sheet};

/// How many links to make, and how to keep track of them.
#[derive(Args, Default, PartialEq)]
pub struct Options {
    /// How many links to make [default: one, or one for each label].
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=i64::from(Order::MAX_COUNT)))]
    count: Option<u32>,
    /// Your own name for them all. They are paid for once, however often you run this.
    #[arg(long)]
    name: Option<String>,
    /// A file with a label for each link, such as whom it is for: one on each line, and no heading.
    #[arg(long, value_name = "FILE")]
    labels: Option<PathBuf>,
    /// After how long those that nobody took come back to you, such as 30d or 12h [default: never].
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    expires: Option<Duration>,
}

#[derive(Subcommand)]
pub enum Command {
    /// Count the links of each name, or list those of one as CSV.
    List {
        /// As given to --name.
        name: Option<String>,
    },
    /// Take back the credit of the links that nobody has taken.
    Reclaim {
        /// As `list` shows it.
        name: String,
    },
    /// Print the invitations that nobody has taken again, with the same credit and new relays.
    Refresh {
        /// As `list` shows it.
        name: String,
    },
}

impl Options {
    /// Whether they ask for no more than one plain link.
    pub fn is_single(&self) -> bool {
        *self == Self { count: self.count.map(|_| 1), ..Self::default() }
    }
}

impl Session {
    pub async fn give_many(
        &self,
        kind: Kind,
        amount: Amount,
        options: Options,
    ) -> anyhow::Result<()> {
        let Options { count, name, labels, expires } = options;
        let read = |file: PathBuf| {
            sheet::labels(&text::read(&file)?).with_context(|| file.display().to_string())
        };
        let labels = labels.map(read).transpose()?.unwrap_or_default();
        let is_table = !labels.is_empty();
        let first_label = labels.first().cloned();
        let order = Order {
            is_named: name.is_some(),
            name: name.unwrap_or_else(Order::new_name),
            kind,
            amount,
            count: count.unwrap_or(labels.len().max(1).try_into().unwrap_or(u32::MAX)),
            labels,
            life_ms: expires.map(|life| life.as_millis().try_into().unwrap_or(u64::MAX)),
        };
        let entrance = self.entrance(kind)?;
        let progress = spinner(WAITING);
        let show = |report| {
            let Report::Made { gifts, is_repeat } = report else { return Ok(()) };
            progress.finish_and_clear();
            self.print_rows(gifts.rows(entrance.as_ref()), is_table)
                .context("they are paid for, and the same command prints them again")?;
            if is_repeat {
                error_line(
                    "\nAn earlier command had begun these. They are the same links, and are paid for once.",
                );
            }
            if !self.output.json {
                // Standard output has the links alone, so that it can be saved as a list.
                error_line(describe(&gifts.summary(), amount));
                // A heading cannot be told from a label.
                if let Some(label) = &first_label {
                    error_line(format_args!("The first link is labelled `{label}`."));
                }
            }
            Ok(())
        };
        self.owner.ask_and_show(Request::GiveMany(order), show).await.map(drop)
    }

    pub async fn sponsor(&self, options: Options) -> anyhow::Result<()> {
        self.give_many(Kind::Volunteer, self.uplink.network().params().relay_stake, options).await
    }

    pub async fn gifts(&self, command: Command) -> anyhow::Result<()> {
        let ask_for = async |request| match self.ask(WAITING, request).await? {
            Reply::Gifts(gifts) => Ok(gifts),
            _ => bail!(Reply::WRONG),
        };
        let ask = |name, action| ask_for(Request::Gifts { name, action });
        match command {
            Command::List { name: None } => {
                let Reply::Summaries(all) = self.ask(WAITING, Request::GiftSummaries).await? else {
                    bail!(Reply::WRONG)
                };
                self.output.show(&all, table(&all))
            }
            Command::List { name: Some(name) } => {
                let gifts: Gifts = ask(name, GiftsAction::Read).await?;
                // Who took a volunteer's link can be told without the network's file.
                let entrance = self.entrance(gifts.summary().kind).unwrap_or_default();
                self.print_rows(gifts.rows(entrance.as_ref()), true)
            }
            Command::Refresh { name } => {
                let gifts = match name.as_str() {
                    SINGLES => ask_for(Request::RefreshSingles(self.invitation().await?)).await?,
                    _ => ask(name, GiftsAction::Refresh).await?,
                };
                self.print_rows(gifts.rows(None).filter(|row| row.state == State::Waiting), true)
            }
            Command::Reclaim { name } => {
                let summary = ask(name, GiftsAction::Reclaim).await?.summary();
                let Summary { count, taken, returned, returned_amount, .. } = summary;
                let text = format!(
                    "Of {count} links, {taken} had been taken. {returned} are back in the account, with {returned_amount}."
                );
                self.output.show(&summary, text)
            }
        }
    }

    fn entrance(&self, kind: Kind) -> anyhow::Result<Option<Entrance>> {
        let file = self.files.network.as_ref().or(self.files.client.network.as_ref());
        actions::entrance(kind, file.map(PathBuf::as_path))
    }

    fn print_rows(
        &self,
        mut rows: impl Iterator<Item = Row>,
        is_table: bool,
    ) -> anyhow::Result<()> {
        let mut to = BufWriter::new(std::io::stdout().lock());
        let mut print = || {
            if is_table && !self.output.json {
                writeln!(to, "{}", sheet::HEADING)?;
            }
            rows.try_for_each(|row| match (self.output.json, is_table) {
                (true, _) => writeln!(to, "{}", serde_json::json!(row)),
                (false, true) => writeln!(to, "{}", sheet::line(&row)),
                (false, false) => writeln!(to, "{}", row.link.unwrap_or_default()),
            })?;
            to.flush()
        };
        output::written(print())
    }
}

fn describe(
    Summary { name, kind, count, relays, expires_ms, .. }: &Summary,
    amount: Amount,
) -> String {
    let what = match kind {
        Kind::Gift => format!("gifts. Whoever opens one first gets {amount}."),
        Kind::Invitation => {
            format!(
                "invitations, to {relays} relays in all. Whoever opens one first gets {amount}."
            )
        }
        Kind::Volunteer => {
            format!("links for volunteers. Each lends one relay {amount} as its stake.")
        }
    };
    let name = if name.contains(' ') { format!("\"{name}\"") } else { name.clone() };
    let expiry = expires_ms.map(|time| format!(" They expire at about {}.", time.utc()));
    format!(
        "\nMade {count} {what}{}\n\
         To see which were taken:  tollgate wallet gifts list {name}\n\
         To take back the rest:    tollgate wallet gifts reclaim {name}",
        expiry.unwrap_or_default()
    )
}

fn table(all: &[Summary]) -> String {
    let mut text = "    Made    Taken  Waiting Returned  Expires               Name".to_owned();
    for Summary { name, count, taken, waiting, returned, expires_ms, .. } in all {
        let expires = expires_ms.map_or("never".into(), |time| time.utc().to_string());
        text +=
            &format!("\n{count:>8} {taken:>8} {waiting:>8} {returned:>8}  {expires:<20}  {name}");
    }
    text
}
