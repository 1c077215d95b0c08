//! `tollgate wallet gift --count`, `sponsor` and `gifts`: links in numbers.

use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::{Args, Subcommand};
use tollgate_platform::text;
use tollgate_protocol::{AllowanceTerms, Amount, BadAmount};
use tollgate_wallet::{
    AllowanceSummary, Entrance, Gifts, Kind, Order, Row, SINGLES, State, Summary, describe_period,
};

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

/// Whether a gift is an allowance.
#[derive(Args)]
pub struct Renewal {
    /// Pay its taker the same again from this account in each period, such as 1month, 30d or 12h [default: only once].
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub every: Option<Duration>,
    /// The most that each link pays in all, such as 24GB [default: no limit].
    #[arg(long, value_name = "AMOUNT", requires = "every")]
    pub cap: Option<Amount>,
}

/// An amount, or `none`.
#[derive(Clone, Copy)]
pub struct Cap(Option<Amount>);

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
    /// Change the most that each allowance of one name pays in all, counting what it has paid.
    Cap {
        /// As `list` shows it.
        name: String,
        /// Such as 24GB, or `none`. 0 pauses all renewals, and links that are waiting still pay once.
        #[arg(value_parser = Cap::parse)]
        amount: Cap,
    },
    /// End allowances for good. What was collected stays its holder's, and links that nobody has taken come back.
    Revoke {
        /// As `list` shows it.
        #[arg(required_unless_present = "unlisted")]
        name: Option<String>,
        /// Which links, as `list NAME` numbers them. A name with one link needs none.
        numbers: Vec<u32>,
        /// Every link of that name.
        #[arg(long, conflicts_with = "numbers")]
        all: bool,
        /// Every allowance that this account gives and `list` has no name for, as after a restore.
        #[arg(long, conflicts_with_all = ["name", "all"])]
        unlisted: bool,
    },
    /// Print the invitations that nobody has taken again, with the same credit and new relays.
    Refresh {
        /// As `list` shows it.
        name: String,
    },
}

impl Cap {
    fn parse(text: &str) -> Result<Self, BadAmount> {
        Ok(Self(match text {
            "none" => None,
            "0" => Some(Amount::ZERO),
            _ => Some(text.parse()?),
        }))
    }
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
        allowance: Option<AllowanceTerms>,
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
            allowance,
        };
        let entrance = self.entrance(kind)?;
        let progress = spinner(WAITING);
        let show = |report| {
            let Report::Made { gifts, is_repeat } = report else { return Ok(()) };
            progress.finish_and_clear();
            self.print_rows(
                gifts.rows(entrance.as_ref()),
                is_table.then(|| sheet::heading(&gifts)),
            )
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
        self.give_many(Kind::Volunteer, self.uplink.network().params().relay_stake, None, options)
            .await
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
                self.output.show(&all, table(&all))?;
                if let Reply::Count(count @ 1..) = self.ask(WAITING, Request::CountUnlisted).await?
                {
                    error_line(format_args!(
                        "This account also pays {count} allowances that were given from another machine, or before a \
                         restore. The command that made them, with its --name, lists them here and pays nothing. \
                         `tollgate wallet gifts revoke --unlisted` ends them all."
                    ));
                }
                Ok(())
            }
            Command::List { name: Some(name) } => {
                let gifts: Gifts = ask(name, GiftsAction::Read).await?;
                // Who took a volunteer's link can be told without the network's file.
                let entrance = self.entrance(gifts.summary().kind).unwrap_or_default();
                self.print_rows(gifts.rows(entrance.as_ref()), Some(sheet::heading(&gifts)))
            }
            Command::Refresh { name } => {
                let gifts = match name.as_str() {
                    SINGLES => ask_for(Request::RefreshSingles(self.invitation().await?)).await?,
                    _ => ask(name, GiftsAction::Refresh).await?,
                };
                let waiting = gifts.rows(None).filter(|row| row.state == State::Waiting);
                self.print_rows(waiting, Some(sheet::heading(&gifts)))
            }
            Command::Cap { name, amount } => {
                let summary = ask(name, GiftsAction::Cap(amount.0)).await?.summary();
                self.output.show(&summary, describe_allowances(&summary).unwrap_or_default())
            }
            Command::Revoke { name: None, .. } => {
                let Reply::Count(count) = self.ask(WAITING, Request::RevokeUnlisted).await? else {
                    bail!(Reply::WRONG)
                };
                let text = format!("Revoked {count} allowances that had no name here.");
                self.output.show(&serde_json::json!({ "revoked": count }), text)
            }
            Command::Revoke { name: Some(name), numbers, all, .. } => {
                if numbers.is_empty() && !all {
                    let count = ask(name.clone(), GiftsAction::Read).await?.summary().count;
                    ensure!(
                        count == 1,
                        "`{name}` has {count} links; give the numbers of those to revoke, or --all"
                    );
                }
                let numbers = Some(numbers).filter(|numbers| !numbers.is_empty());
                let summary = ask(name, GiftsAction::Revoke(numbers)).await?.summary();
                let text =
                    format!("Revoked.\n{}", describe_allowances(&summary).unwrap_or_default());
                self.output.show(&summary, text)
            }
            Command::Reclaim { name } => {
                let summary = ask(name, GiftsAction::Reclaim).await?.summary();
                let Summary { count, taken, returned, returned_amount, .. } = summary;
                let mut text = format!(
                    "Of {count} links, {taken} had been taken. {returned} are back in the account, with {returned_amount}."
                );
                if summary.allowance.is_some_and(|allowance| allowance.running > 0) {
                    text += " Those that were taken renew until you `revoke` them.";
                }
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
        heading: Option<&str>,
    ) -> anyhow::Result<()> {
        let mut to = BufWriter::new(std::io::stdout().lock());
        let mut print = || {
            if let Some(heading) = heading.filter(|_| !self.output.json) {
                writeln!(to, "{heading}")?;
            }
            rows.try_for_each(|row| match (self.output.json, heading.is_some()) {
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
    Summary { name, kind, count, relays, expires_ms, allowance, .. }: &Summary,
    amount: Amount,
) -> String {
    let what = match kind {
        Kind::Gift if *count == 1 => format!("gift. Whoever opens it first gets {amount}."),
        Kind::Invitation if *count == 1 => {
            format!("invitation. Whoever opens it first gets {amount}.")
        }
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
    let mut renewal = String::new();
    let mut revoking = String::new();
    if let Some(AllowanceSummary { every_ms, cap, .. }) = allowance {
        let cap = cap.map(|cap| format!(", up to {cap} in all")).unwrap_or_default();
        renewal =
            format!(" This account then pays the same every {}{cap}.", describe_period(*every_ms));
        let which = if *count > 1 { " NUMBER" } else { "" };
        revoking =
            format!("\nTo end an allowance:      tollgate wallet gifts revoke {name}{which}");
    }
    format!(
        "\nMade {count} {what}{renewal}{}\n\
         To see which were taken:  tollgate wallet gifts list {name}\n\
         To take back the rest:    tollgate wallet gifts reclaim {name}{revoking}",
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
    for line in all.iter().filter_map(describe_allowances) {
        text += &format!("\n{line}");
    }
    text
}

fn describe_allowances(Summary { name, taken, allowance, .. }: &Summary) -> Option<String> {
    let AllowanceSummary { amount, every_ms, cap, running, paid, shortfall } = (*allowance)?;
    let cap = cap.map_or("no cap".into(), |cap| format!("a cap of {cap} each"));
    let shortfall = shortfall.map(|lacking| {
        format!(" This account is {lacking} short of their next period, and holders wait while it cannot pay.")
    });
    let shortfall = shortfall.unwrap_or_default();
    Some(format!(
        "`{name}` pays {amount} every {}, with {cap}. Still renewing: {running} of {taken} taken. Paid so far: {paid}.{shortfall}",
        describe_period(every_ms)
    ))
}
