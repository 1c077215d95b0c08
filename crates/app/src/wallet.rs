//! `tollgate wallet`: an account's money. Every command can run beside the client or prober that uses it.

pub(crate) mod allowances;
mod balance;
mod commands;
mod gifts;
mod history;
mod leaving;
mod list;
mod recipient;
mod trade;
mod votes;

use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use clap::builder::NonEmptyStringValueParser;
use clap::{Args, Subcommand, ValueEnum};
use serde_json::json;
use tollgate_platform::files;
use tollgate_protocol::{Amount, SecretKey};
use tollgate_wallet::{Link, phrase_of};

use self::commands::{Files, Session};
use self::recipient::Recipient;
pub use self::trade::{describe_other_sale, describe_stage, describe_standing_order};
use self::votes::{Setting, Subject};
use crate::folder::{Home, NodeFiles};
use crate::output::{Output, error_line};

/// See, send, give, back up and stake credit.
#[derive(Args)]
#[command(after_help = "\
Examples:
  tollgate wallet balance
  tollgate wallet gift 2GB --invite        A link that lets a friend join, with credit
  tollgate wallet gift 2GB --invite --count 100000 --name launch --expires 30d
  tollgate wallet gift 2GB --every 30d     Credit that renews, until you revoke it
  tollgate wallet redeem tollgate-gift:AQ…
  tollgate wallet buy 20GB --refund-to 0x5aAe…
  tollgate wallet backup                   24 words that bring everything back
  tollgate wallet send tollgate10ua… 500MB --key relay.key --network network.toml")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    home: Home,
    /// Use this key, such as a relay's, instead of the client's.
    #[arg(long, global = true, value_name = "FILE")]
    key: Option<PathBuf>,
}

#[derive(Subcommand)]
enum Command {
    /// Show the account and where its credit is.
    Balance,
    /// Show what this machine has sent, given, redeemed and paid to relays.
    History,
    /// Send credit to an account. Anyone can see the transfer.
    Send {
        /// The account, as its owner's `wallet balance` shows it, or in hexadecimal.
        #[arg(value_parser = Recipient::parse)]
        to: Recipient,
        /// Such as 500MB or 2.5GB.
        amount: Amount,
        /// Your own name for this payment, such as an order's number. It is paid once, however often you run this.
        #[arg(long, value_parser = NonEmptyStringValueParser::new())]
        id: Option<String>,
    },
    /// Send credit to many accounts. If it is cut short, the same command finishes it.
    SendList {
        /// A file with an account and an amount on each line.
        file: PathBuf,
        /// Send even those lines that this machine has already sent in the last day.
        // Off by default, since a list that was run twice once paid a terabyte twice. It lets a
        // payment be repeated on purpose, and has no gain to measure. Use it only for that. See
        // journal/following-the-guides.md.
        #[arg(long)]
        again: bool,
    },
    /// On a network from before protocol version 3, allow payments with ids and lists.
    ///
    /// The ledger does not remember what was paid before that version. Run this once, when `wallet history` has each id
    /// and list from then that you may run again. Releases from before that version can then no longer pay with this key.
    ConfirmHistory,
    /// Make a link that carries credit. Redeeming it yourself takes it back.
    Gift {
        /// Such as 500MB or 2.5GB.
        amount: Amount,
        /// Make it an invitation too, for someone who is not on the network yet.
        // Off by default, since the link then tells relays' addresses to whoever sees it. Use it
        // for someone who cannot reach the network yet: with one hop, such a newcomer had a first
        // page in 1.13 to 1.21 s at a round trip of 120 ms. See journal/invitations.md.
        #[arg(long)]
        invite: bool,
        #[command(flatten)]
        renewal: gifts::Renewal,
        #[command(flatten)]
        options: gifts::Options,
    },
    /// Make a link that starts a volunteer's relay, and lends it the stake.
    Sponsor(gifts::Options),
    /// See which of your links were taken, take back the rest, and cap or revoke allowances.
    #[command(subcommand)]
    Gifts(gifts::Command),
    /// Make an invitation with no credit in it. On a machine with no client, its relays cost a pass.
    Invite,
    /// Take the credit of a gift or an invitation. It is safe to repeat.
    Redeem {
        /// The link.
        link: String,
    },
    /// Show the allowances that this account holds, and collect what is due. A running client does that by itself.
    Allowances,
    #[command(flatten)]
    Trade(trade::Command),
    /// Show the seed phrase. Whoever has it has the money.
    Backup,
    /// Read a seed phrase from standard input, and find its money again.
    Restore,
    /// Bond credit for a role. Relays and probers also do this by themselves when they start.
    Stake {
        #[command(subcommand)]
        role: Stake,
    },
    /// Move all notes and purses to the account, from which they can be sent. Validators may then guess which relays
    /// this wallet has used lately. A prober's pay moves from its bond too, but its notes only once it has stopped.
    Collect,
    /// Leave a role. The stake comes back after the unbonding delay. A relay first waits for its held pay.
    Unstake {
        /// Which.
        role: RoleName,
        /// Leave without waiting for a relay's held pay, which then waits until it bonds again.
        #[arg(long)]
        now: bool,
    },
    /// As a validator in the committee, agree to admit a validator, exits or probers. It takes over two thirds.
    Approve {
        #[command(subcommand)]
        subject: Subject,
    },
    /// As a validator in the committee, agree to remove a validator, or to end approvals. It takes over two thirds.
    Evict {
        #[command(subcommand)]
        subject: Subject,
    },
    /// As a validator in the committee, agree to change how relays are dealt and measured. It takes over two thirds.
    Vote {
        #[command(subcommand)]
        setting: Setting,
    },
}

#[derive(Subcommand)]
enum Stake {
    /// As a relay. Run this on the relay's own internet connection.
    Relay {
        #[command(flatten)]
        bond: Bond,
        /// The speed to claim.
        #[arg(long)]
        claim_mbps: u64,
    },
    /// As a prober, which is drawn in proportion to its stake.
    Prober {
        #[command(flatten)]
        bond: Bond,
        /// What its measurers can pull together.
        #[arg(long)]
        link_mbps: u64,
    },
    /// As a validator, which is admitted once over two thirds of the committee approve it.
    Validator {
        #[command(flatten)]
        bond: Bond,
        /// Where other validators reach it.
        #[arg(long, value_name = "HOST:PORT")]
        peers: String,
        /// Where everyone else does.
        #[arg(long, value_name = "HOST:PORT")]
        api: String,
    },
}

#[derive(Args)]
struct Bond {
    /// The whole bond, counting what is there already [default: the least allowed].
    stake: Option<Amount>,
}

#[derive(Clone, Copy, ValueEnum)]
enum RoleName {
    Relay,
    Prober,
    Validator,
}

/// A key file is in the way of the one that is being restored.
#[derive(Debug, thiserror::Error)]
#[error("{} holds another wallet; use --dir for a new folder", .0.display())]
pub(crate) struct OtherWallet(pub PathBuf);

/// Runs one command.
pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    tokio::runtime::Runtime::new()?.block_on(execute(arguments, output))
}

/// Writes a key file, unless it would replace another key.
pub(crate) fn install_key(key: &SecretKey, path: &Path) -> anyhow::Result<()> {
    if !path.exists() {
        if let Some(folder) = path.parent() {
            files::create_folder(folder)?;
        }
        match files::create_key(path, key) {
            Err(error) if error.is_taken() => {}
            created => return Ok(created?),
        }
    }
    if files::read_key(path)?.public() != key.public() {
        bail!(OtherWallet(path.to_owned()));
    }
    Ok(())
}

async fn execute(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let Arguments { command, home, key } = arguments;
    let mut files = find_files(&home, key)?;
    match &command {
        Command::Backup => {
            let phrase = phrase_of(&read_key(&files.key)?);
            output.show(&json!({ "phrase": phrase }), &phrase)?;
            if !output.json {
                // Standard output has the words alone, so that it can be saved.
                error_line("\nWrite these words on paper. Whoever has them has your credit.");
            }
            return Ok(());
        }
        Command::Restore => return commands::restore(files, output).await,
        Command::Redeem { link } => {
            let link: Link = link.parse()?;
            link.gift().context("that invitation has no credit in it")?;
            if let Link::Invitation(invitation) = link {
                files.client.invite = Some(invitation);
            }
        }
        _ => {}
    }
    let session = Session::open(files, output).await?;
    let outcome = match command {
        Command::Backup | Command::Restore => unreachable!("they need no session"),
        Command::Balance => session.balance().await,
        Command::History => session.history().await,
        Command::Send { to, amount, id } => session.send(to, amount, id.as_deref()).await,
        Command::SendList { file, again } => session.send_list(&file, again).await,
        Command::ConfirmHistory => session.confirm_history().await,
        Command::Gift { amount, invite, renewal, options } => {
            session.gift(amount, invite, renewal, options).await
        }
        Command::Sponsor(options) => session.sponsor(options).await,
        Command::Gifts(command) => session.gifts(command).await,
        Command::Invite => session.invite().await,
        Command::Redeem { link } => session.redeem(link).await,
        Command::Allowances => session.allowances().await,
        Command::Trade(command) => session.trade(command).await,
        Command::Stake { role } => session.stake(role).await,
        Command::Collect => session.collect().await,
        Command::Unstake { role, now } => session.unstake(role, now).await,
        Command::Approve { subject } => session.decide(subject, true).await,
        Command::Evict { subject } => session.decide(subject, false).await,
        Command::Vote { setting } => session.vote(setting).await,
    };
    session.finish().await;
    outcome
}

/// The client's files, unless a flag names another key or the current folder is a node's.
fn find_files(home: &Home, key: Option<PathBuf>) -> anyhow::Result<Files> {
    let mut client = home.load()?;
    let mut network = home.network.clone();
    let (key, node, clients_data) = if let Some(key) = key {
        let is_named = |node: &NodeFiles| node.key.canonicalize().ok() == key.canonicalize().ok();
        let node = home.node_here().ok().flatten().filter(is_named);
        (key, node, None)
    } else if let Some(node) = home.node_here()? {
        error_line(format_args!("Using the key of the {} in this folder.", node.role));
        network = Some(node.network.clone());
        client.network = network.clone();
        (node.key.clone(), Some(node), None)
    } else {
        (client.key.clone(), None, Some(client.data.clone()))
    };
    let is_prober = node.as_ref().is_some_and(|node| node.role == "prober");
    let nodes_data = node.map(|node| std::path::absolute(node.data)).transpose()?;
    let probers_data = nodes_data.clone().filter(|_| is_prober);
    let data = probers_data.or(clients_data.map(std::path::absolute).transpose()?);
    Ok(Files { key, data, nodes_data, is_prober, client, network })
}

fn read_key(path: &Path) -> anyhow::Result<SecretKey> {
    match files::read_key(path) {
        Err(error) if error.is_missing() => bail!(
            "no wallet at {}; join with `tollgate client --invite LINK`, or use `tollgate wallet restore`; \
             for a node's or a treasury's account, go to its folder or give its --key",
            path.display()
        ),
        key => Ok(key?),
    }
}
