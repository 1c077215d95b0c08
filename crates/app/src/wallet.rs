//! `tollgate wallet`: an account's money. All but `restore` can run beside the client that uses it.

mod account_tx;
pub(crate) mod history;
mod list;
mod recipient;

use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::{Args, Subcommand, ValueEnum};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};
use tollgate_client::{Access, Config};
use tollgate_platform::files::{self, FileError, Problem};
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{
    AccountId, AccountState, Action, Amount, Endpoint, Rate, Role, SecretKey, ValidatorId,
};
use tollgate_uplink::{Backoff, CallError, Uplink};
use tollgate_wallet::{Balance, Gift, Invitation, Link, Wallet, WalletError, key_of, phrase_of};

use self::account_tx::{Orders, Unconfirmed};
use self::history::Event;
use self::recipient::Recipient;
use crate::folder::{Home, NodeFiles};
use crate::output::{Output, spinner};

/// The extension of the files beside a key that have its gifts' links.
const GIFTS: &str = "gifts";

/// See, send, give, back up and stake credit.
#[derive(Args)]
#[command(after_help = "\
Examples:
  tollgate wallet balance
  tollgate wallet gift 2GB --invite        A link that lets a friend join, with credit
  tollgate wallet redeem tollgate-gift:AQ…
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
    },
    /// Send credit to many accounts.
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
        /// How many links to make, each with that amount.
        #[arg(long, default_value_t = 1)]
        count: u32,
    },
    /// Make an invitation with no credit in it.
    Invite,
    /// Take the credit of a gift or an invitation.
    Redeem {
        /// The link.
        link: String,
    },
    /// Show the seed phrase. Whoever has it has the money.
    Backup,
    /// Read a seed phrase from standard input, and find its money again.
    Restore,
    /// Bond credit for a role. Relays and probers also do this by themselves when they start.
    Stake {
        #[command(subcommand)]
        role: Stake,
    },
    /// Move a prober's pay from its bond, where it counts as stake, to its account. In the folder of one that has
    /// stopped, also move its notes and its channels' change there.
    Collect,
    /// Leave a role. The stake comes back after the unbonding delay.
    Unstake {
        /// Which.
        role: RoleName,
    },
    /// As a validator in the committee, agree to admit one that has staked. It takes over two thirds.
    Approve {
        #[command(subcommand)]
        subject: Subject,
    },
    /// As a validator in the committee, agree to remove one that is dead or lying. It takes over two thirds.
    Evict {
        #[command(subcommand)]
        subject: Subject,
    },
}

#[derive(Subcommand)]
enum Subject {
    /// A validator. This replaces your last decision about it.
    Validator {
        /// Its id, as `tollgate found --key` prints it.
        id: ValidatorId,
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
    #[command(alias = "seat")]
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
    #[value(alias = "seat")]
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

/// Pays a gift's amount into its account, and returns the file that has a copy of its link.
pub(crate) async fn fund(
    gift: Gift,
    uplink: &Uplink,
    key: &SecretKey,
    key_file: &Path,
) -> anyhow::Result<PathBuf> {
    // The seed phrase does not cover gifts, so the link is on disk before it is worth anything.
    let mut orders = Orders::take_turn(uplink, key_file).await?;
    let record = key_file.with_extension(GIFTS);
    let amount = gift.amount();
    files::append_beside(key_file, GIFTS, format!("{gift} {amount}\n").as_bytes())?;
    let payment = Action::Transfer { to: gift.account(), amount };
    match orders.submit(key, payment, Event::Gave { amount }).await {
        Ok(_) => Ok(record),
        Err(error) if error.is::<Unconfirmed>() => bail!(
            "{error}. If the gift is paid for, its link is {gift}, and a copy is in {}",
            record.display()
        ),
        Err(error) => Err(error),
    }
}

/// Names the files that have gifts' links. Those that were made by the name of a link's target are only beside that.
fn where_gifts_are(key_file: &Path) -> String {
    let mut paths = files::beside(key_file, GIFTS);
    if paths.iter().any(|path| path.exists()) {
        paths.retain(|path| path.exists());
    }
    Vec::from_iter(paths.iter().map(|path| path.display().to_string())).join(" or ")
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
    let mut config = home.load()?;
    let mut probers_data = None;
    let mut clients_data = None;
    if let Some(key) = key {
        let is_named = |node: &NodeFiles| node.key.canonicalize().ok() == key.canonicalize().ok();
        probers_data =
            home.node_here().ok().flatten().filter(is_named).and_then(|node| node.wallet);
        config.key = key;
    } else if let Some(NodeFiles { role, key, network, wallet }) = home.node_here()? {
        crate::output::error_line(format_args!("Using the key of the {role} in this folder."));
        config.key = key;
        config.network = Some(network);
        probers_data = wallet;
    } else {
        clients_data = Some(config.data.as_path());
    }
    let data = clients_data.or(probers_data.as_deref());
    let owner = async || Owner::of(&config, output).await;
    match command {
        Command::Balance => owner().await?.balance(data).await,
        Command::History => {
            let owner = owner().await?;
            retry("Reading the ledger's time", || owner.uplink().tip()).await?;
            // The history can be read while another command runs, or in a folder that cannot be written.
            if let Ok(Some(mut orders)) = Orders::if_free(owner.uplink(), &config.key)
                && let Err(error) = orders.settle().await
            {
                tracing::warn!("{error:#}");
            }
            history::show(&config.key, clients_data, owner.uplink(), output)
        }
        Command::Send { to, amount } => {
            let owner = owner().await?;
            let to = to.check(owner.uplink(), output).await?;
            owner.send(&mut owner.orders().await?, to, amount).await
        }
        Command::SendList { file, again } => owner().await?.send_list(&file, again).await,
        Command::Gift { amount, invite, count } => {
            owner().await?.gift(&config, amount, invite, count).await
        }
        Command::Invite => {
            let link = owner().await?.invitation()?;
            output.show(&json!({ "link": link }), link)
        }
        Command::Redeem { link } => {
            let link: Link = link.parse()?;
            let gift = link.gift().context("that invitation has no credit in it")?;
            let invitation = match link {
                Link::Invitation(invitation) => Some(invitation),
                Link::Gift(_) => None,
            };
            let config = Config { invite: invitation.or(config.invite.clone()), ..config.clone() };
            Owner::of(&config, output).await?.redeem(gift).await
        }
        Command::Backup => {
            let phrase = phrase_of(&read_key(&config)?);
            let advice = "Write these words on paper. Whoever has them has your credit.";
            output.show(&json!({ "phrase": phrase }), format_args!("{phrase}\n\n{advice}"))
        }
        Command::Restore => restore(&config, data, output).await,
        Command::Stake { role } => owner().await?.stake(role).await,
        Command::Collect => owner().await?.collect(probers_data.as_deref()).await,
        Command::Unstake { role } => owner().await?.unstake(role).await,
        Command::Approve { subject: Subject::Validator { id } } => {
            owner().await?.vote(Action::Approve(id), "approve", id).await
        }
        Command::Evict { subject: Subject::Validator { id } } => {
            owner().await?.vote(Action::Evict(id), "evict", id).await
        }
    }
}

/// A key, and its way to the ledger.
struct Owner {
    key: SecretKey,
    key_file: PathBuf,
    access: Access,
    output: Output,
}

impl Owner {
    async fn of(config: &Config, output: Output) -> anyhow::Result<Self> {
        let key = read_key(config)?;
        Ok(Self {
            key,
            key_file: config.key.clone(),
            access: Access::find(config, None, None).await?,
            output,
        })
    }

    /// `data` is the client's or the prober's folder, whose record has the notes and channels.
    async fn balance(&self, data: Option<&Path>) -> anyhow::Result<()> {
        let id: AccountId = self.key.id();
        let account = retry("Reading the account", || self.uplink().account(id)).await?;
        let inspect = async || match data {
            Some(data) => match Wallet::inspect(&self.key, data, self.uplink()).await {
                Err(WalletError::Ledger(error)) => Err(error),
                outcome => Ok(outcome),
            },
            None => Ok(Ok(Some(Balance { account: account.balance, ..Balance::default() }))),
        };
        let Some(balance) = retry("Checking the wallet's file", inspect).await?? else {
            bail!(
                "the balance is not known yet, since this folder's data may be behind the ledger; a client or prober \
                 that is running catches up by itself, and so does `tollgate wallet restore`. Account {} has {}, \
                 besides any notes and channels. Before a restore, stop every other client of this key, or \
                 validators can link the account to its next channels",
                id.to_bech32m(),
                account.balance
            );
        };
        let scope = if data.is_some() { " in all" } else { ", besides any notes and channels" };
        let mut lines = vec![
            format!("Account {}", id.to_bech32m()),
            format!("{:>10}  of credit{scope}", balance.total()),
        ];
        let parts = [
            (balance.account, "in the account, which is what can be sent"),
            (balance.notes, "in anonymous notes"),
            (balance.channels, "prepaid at relays"),
            (balance.returning, "coming back from relays"),
        ];
        for (amount, place) in parts {
            if amount > Amount::ZERO {
                lines.push(format!("{amount:>10}  {place}"));
            }
        }
        lines.extend(describe_bonds(&account, self.uplink()));
        let value = json!({ "account": id, "total": balance.total(), "where": balance, "bonds": account.bonds });
        self.output.show(&value, lines.join("\n"))
    }

    async fn send(
        &self,
        orders: &mut Orders<'_>,
        to: AccountId,
        amount: Amount,
    ) -> anyhow::Result<()> {
        let payment = Action::Transfer { to, amount };
        let report = |&AccountState { balance: left, .. }: &AccountState| {
            let text = format!(
                "Sent {amount} to {}. After any fee, the account has {left} left.",
                to.to_bech32m()
            );
            let value = json!({ "to": to, "amount": amount, "balance": left });
            self.output.show(&value, text).context("it was sent")
        };
        let event = Event::Sent { amount, to };
        orders.submit_and_report(&self.key, payment, event, report).await.map(drop)
    }

    /// It sends nothing unless every line is sound and the account covers them all.
    async fn send_list(&self, file: &Path, again: bool) -> anyhow::Result<()> {
        let transfers = list::parse(&std::fs::read_to_string(file).map_err(FileError::at(file))?)?;
        let mut orders = self.orders().await?;
        orders.begin_list(&transfers, again).await?;
        self.ensure_funds(transfers.iter().map(|transfer| transfer.amount)).await?;
        for list::Transfer { line, to, amount } in transfers {
            let stopped = || format!("stopped at line {line}; every line before it was sent");
            let to = to.check(self.uplink(), self.output).await.with_context(stopped)?;
            self.send(&mut orders, to, amount).await.with_context(stopped)?;
        }
        Ok(())
    }

    async fn gift(
        &self,
        config: &Config,
        amount: Amount,
        invite: bool,
        count: u32,
    ) -> anyhow::Result<()> {
        if count > 1 {
            self.ensure_funds((0..count).map(|_| amount)).await?;
        }
        for made in 1..=count {
            let gift = Gift::new(amount);
            let link = if invite {
                Invitation { gift: Some(gift), ..self.invitation()? }.to_string()
            } else {
                gift.to_string()
            };
            let record = fund(gift, self.uplink(), &self.key, &config.key).await?;
            let shown = self.output.show(&json!({ "link": link, "amount": amount }), &link);
            shown.with_context(|| format!("the gifts made so far are in {}", record.display()))?;
            if made == count && !self.output.json {
                // Standard output has the links alone, so that it can be saved as a list.
                crate::output::error_line(format_args!(
                    "\nWhoever opens a link first gets {amount}. Copies are in {}.",
                    record.display()
                ));
            }
        }
        Ok(())
    }

    async fn ensure_funds(&self, transfers: impl Iterator<Item = Amount>) -> anyhow::Result<()> {
        let fee = self.uplink().network().params().transfer_fee();
        let needed = transfers
            .fold(Amount::ZERO, |sum, amount| sum.saturating_add(amount).saturating_add(fee));
        let id = self.key.id();
        let balance = retry("Reading the account", || self.uplink().account(id)).await?.balance;
        ensure!(
            needed <= balance,
            "that takes {needed} with fees, and the account has {balance}; nothing was sent"
        );
        Ok(())
    }

    fn invitation(&self) -> anyhow::Result<Invitation> {
        self.access.invitation().context("an invitation names relays, and this machine knows none; run `tollgate client` once first, or make a gift without --invite")
    }

    async fn redeem(&self, gift: Gift) -> anyhow::Result<()> {
        let mut orders = self.orders().await?;
        let mut amount =
            retry("Reading the gift", || self.uplink().account(gift.account())).await?.balance;
        if amount == Amount::ZERO {
            amount = orders.taken_from(gift.account()).await?.ok_or(WalletError::SpentGift)?;
        } else {
            let mut take = async |amount| {
                let payment = Action::Transfer { to: self.key.id(), amount };
                orders.submit(&gift.key(), payment, Event::Redeemed { amount }).await.map(drop)
            };
            match take(amount).await {
                // A gift of all that its giver had cannot be emptied for free.
                Err(error) if error.downcast_ref().is_some_and(|it: &Unconfirmed| it.is_short) => {
                    let fee = self.uplink().network().params().transfer_fee();
                    ensure!(amount > fee, WalletError::SmallGift { left: amount });
                    amount -= fee;
                    take(amount).await?;
                }
                taken => taken?,
            }
        }
        self.output.show(&json!({ "amount": amount }), format_args!("Redeemed {amount}."))
    }

    async fn stake(&self, role: Stake) -> anyhow::Result<()> {
        let params = self.uplink().network().params();
        let action = match role {
            Stake::Relay { bond, claim_mbps } => {
                let prefix =
                    retry("Finding this machine's address", || self.uplink().prefix(None)).await?;
                let stake = bond.stake.unwrap_or(params.relay_stake);
                Action::Relay { stake, claim: Rate::mbps(claim_mbps), tag: prefix.tag() }
            }
            Stake::Prober { bond, link_mbps } => Action::Prober {
                stake: bond.stake.unwrap_or(params.prober_stake),
                link: Rate::mbps(link_mbps),
            },
            Stake::Validator { bond, peers, api } => {
                let endpoint = Endpoint { id: self.key.id(), peers, api };
                if !self.output.json {
                    crate::output::error_line(format_args!(
                        "To admit a newcomer, over two thirds of the committee must each run:\n  \
                         tollgate wallet approve validator {}",
                        endpoint.id
                    ));
                }
                let id = self.key.id();
                let account = retry("Reading the account", || self.uplink().account(id)).await?;
                let own = account
                    .bonds
                    .iter()
                    .find(|own| own.role == Role::Validator && own.returns.is_none());
                let least = own.map_or(params.validator_stake, |own| own.stake);
                Action::Validator { stake: bond.stake.unwrap_or(least), endpoint }
            }
        };
        self.show_bonds(&self.order(action).await?)
    }

    async fn collect(&self, data: Option<&Path>) -> anyhow::Result<()> {
        let id = self.key.id();
        let float = match data {
            Some(data) => self.collect_float(data).await?,
            None => None,
        };
        let mut account = retry("Reading the account", || self.uplink().account(id)).await?;
        let has_earned = account.bonds.iter().any(|bond| bond.earned > Amount::ZERO);
        ensure!(has_earned || float.is_some(), "this account has no prober's pay to collect");
        if has_earned {
            account = self.order(Action::Collect).await?;
        }
        let mut text = format!("Collected. The account has {}.", account.balance);
        let locked = float.map_or(Amount::ZERO, |float| float.total() - float.account);
        if locked > Amount::ZERO {
            text += &format!(" Another {locked} is not free yet; run this again in a few days.");
        }
        self.output.show(&account, text)
    }

    /// Moves what a prober has in notes and closed channels to its account, unless it is running.
    async fn collect_float(&self, data: &Path) -> anyhow::Result<Option<Balance>> {
        const TIMEOUT: Duration = Duration::from_secs(300);
        let wallet = match Wallet::open(self.key.clone(), data, self.uplink().clone()) {
            Err(WalletError::File(error)) if matches!(error.problem, Problem::InUse) => {
                return Ok(None);
            }
            wallet => wallet?,
        };
        let _progress = spinner("Collecting notes and change");
        let collect = async {
            while wallet.known_balance().is_none() {
                sleep(Duration::from_millis(50)).await;
            }
            wallet.sweep_to_own_account().await
        };
        let collected = timeout(TIMEOUT, collect).await.context("the ledger did not answer");
        wallet.stop().await?;
        collected.and_then(|swept| Ok(swept?)).context("run this again")?;
        Ok(Some(wallet.balance()))
    }

    async fn unstake(&self, role: RoleName) -> anyhow::Result<()> {
        let role = match role {
            RoleName::Relay => Role::Relay,
            RoleName::Prober => Role::Prober,
            RoleName::Validator => Role::Validator,
        };
        self.show_bonds(&self.order(Action::Unbond(role)).await?)
    }

    async fn vote(&self, action: Action, verb: &str, validator: ValidatorId) -> anyhow::Result<()> {
        self.order(action).await?;
        let text = format!(
            "Voted to {verb} validator {validator:.12}. Any validator's /v1/validators has the count."
        );
        self.output.show(&json!({ "validator": validator, "vote": verb }), text)
    }

    async fn orders(&self) -> anyhow::Result<Orders<'_>> {
        Orders::take_turn(self.uplink(), &self.key_file).await
    }

    /// Anything but a payment.
    async fn order(&self, action: Action) -> anyhow::Result<AccountState> {
        self.orders().await?.submit(&self.key, action, Event::Other).await
    }

    fn show_bonds(&self, account: &AccountState) -> anyhow::Result<()> {
        self.output
            .show(account, describe_bonds(account, self.uplink()).collect::<Vec<_>>().join("\n"))
    }

    fn uplink(&self) -> &Uplink {
        self.access.uplink()
    }
}

async fn restore(config: &Config, data: Option<&Path>, output: Output) -> anyhow::Result<()> {
    if std::io::stdin().is_terminal() {
        crate::output::error_line("Type the 24 words, then press Enter and Ctrl-D.");
    }
    let key = key_of(&std::io::read_to_string(std::io::stdin())?)?;
    install_key(&key, &config.key)?;
    if let Some(data) = data {
        Wallet::restore_later(data)?;
    }
    let Some(data) = data.filter(|_| config.network.is_some() || config.invite.is_some()) else {
        let advice = "A client finds its notes and channels when it next starts.";
        let id: AccountId = key.id();
        return output.show(
            &json!({ "account": id }),
            format_args!("Restored account {}.\n{advice}", id.to_bech32m()),
        );
    };
    let owner = Owner::of(config, output).await?;
    let wallet = Wallet::open(key, data, owner.uplink().clone())?;
    // The wallet has been told to restore itself, and each try goes on from what the last one found.
    let catch_up = async || match wallet.catch_up().await {
        Err(WalletError::Ledger(error)) => Err(error),
        outcome => Ok(outcome),
    };
    let progress = || wallet.recovery_progress();
    let searched =
        retry_while_advancing("Looking for notes, channels and change", catch_up, progress).await;
    wallet.save().await?;
    searched.context("the search was cut off; run this again to go on with it")??;
    // The client may not be started for a long time.
    crate::sweep::sweep_notes(&wallet).await;
    wallet.stop().await?;
    drop(wallet);
    owner.balance(Some(data)).await
}

fn read_key(config: &Config) -> anyhow::Result<SecretKey> {
    match files::read_key(&config.key) {
        Err(error) if error.is_missing() => bail!(
            "no wallet at {}; join with `tollgate client --invite LINK`, or use `tollgate wallet restore`; \
             for a node's or a treasury's account, go to its folder or give its --key",
            config.key.display()
        ),
        key => Ok(key?),
    }
}

fn describe_bonds(account: &AccountState, uplink: &Uplink) -> impl Iterator<Item = String> {
    account.bonds.iter().map(|bond| {
        let role = format!("{:?}", bond.role).to_lowercase();
        let returns = bond.returns.and_then(|epoch| uplink.start_of(epoch));
        let returns = returns.map(|time| format!(", and returning at about {}", time.utc()));
        let staked =
            format!("{:>10}  staked as a {role}{}", bond.stake, returns.unwrap_or_default());
        match bond.earned {
            Amount::ZERO => staked,
            earned => {
                format!("{staked}\n{earned:>10}  earned, and counted as stake until collected")
            }
        }
    })
}

/// Repeats a call for a while, unless the ledger itself refuses it. A rate limit passes by itself, and
/// shows that someone is there, so it is waited out for much longer than silence is.
async fn retry<T, F>(doing: &'static str, call: impl Fn() -> F) -> Result<T, CallError>
where
    F: Future<Output = Result<T, CallError>>,
{
    const TIMEOUT: Duration = Duration::from_secs(20);
    const RATE_LIMIT_TIMEOUT: Duration = Duration::from_secs(600);
    let _progress = spinner(doing);
    let began = Instant::now();
    let mut deadline = began + TIMEOUT;
    let mut backoff = Backoff::default();
    loop {
        let outcome = call().await;
        let now = Instant::now();
        if matches!(outcome, Err(CallError::Unanswered(RpcError::Busy))) {
            deadline = (now + TIMEOUT).min(began + RATE_LIMIT_TIMEOUT);
        }
        match outcome {
            Err(CallError::Unanswered(_) | CallError::Forged) if now < deadline => {
                backoff.pause().await;
            }
            outcome => return outcome,
        }
    }
}

/// Repeats a long call for as long as each spell of [retries](retry) changes its `progress`.
async fn retry_while_advancing<T, F>(
    doing: &'static str,
    call: impl Fn() -> F,
    progress: impl Fn() -> usize,
) -> Result<T, CallError>
where
    F: Future<Output = Result<T, CallError>>,
{
    loop {
        let before = progress();
        match retry(doing, &call).await {
            Err(CallError::Unanswered(_) | CallError::Forged) if progress() != before => {}
            outcome => return outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Retries a call that fails in this way for so many seconds.
    async fn outlasts(error: RpcError, seconds: u64) -> bool {
        let over = Instant::now() + Duration::from_secs(seconds);
        let call = async || if Instant::now() < over { Err(error.clone().into()) } else { Ok(()) };
        retry("", call).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_rate_limit_is_waited_out_for_minutes_and_silence_for_seconds() {
        assert!(outlasts(RpcError::Busy, 300).await && !outlasts(RpcError::Busy, 700).await);
        assert!(outlasts(RpcError::Unreachable, 10).await);
        assert!(!outlasts(RpcError::Unreachable, 30).await);
    }

    /// A search of 5 steps, which is cut off after each, and cannot get beyond step `reachable`.
    async fn finishes(reachable: usize) -> bool {
        let done = Cell::new(0);
        let search = async || {
            sleep(Duration::from_secs(25)).await;
            done.set(reachable.min(done.get() + 1));
            if done.get() < 5 { Err(RpcError::Unreachable.into()) } else { Ok(()) }
        };
        retry_while_advancing("", search, || done.get()).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_search_that_is_cut_off_is_repeated_for_as_long_as_it_advances() {
        assert!(finishes(5).await);
        assert!(!finishes(3).await);
    }
}
