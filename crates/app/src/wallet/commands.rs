//! Each command: what it asks of the key's [owner](crate::owner), and what it prints.

use std::io::{IsTerminal, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use serde_json::json;
use tollgate_client::{Access, Config};
use tollgate_platform::home::Home;
use tollgate_platform::{files, text};
use tollgate_protocol::{
    AccountId, AccountState, Action, Amount, Bond, Endpoint, Rate, Role, SecretKey, codec,
};
use tollgate_swap::Customer;
use tollgate_uplink::Uplink;
use tollgate_wallet::{
    Balance, GiftRequest, Invitation, Kind, Origin, RequestId, Transfer, Wallet, WalletError,
    key_of, retry,
};

use super::recipient::{self, Recipient};
use super::{
    RoleName, Stake, allowances, balance, gifts, history, install_key, leaving, list, read_key,
};
use crate::Cause;
use crate::output::{Output, error_line, spinner};
use crate::owner::{self, Caller, LedgerAccess, Owner, Reply, Report, Request};

/// Whose files a command uses.
pub struct Files {
    pub key: PathBuf,
    /// The client's or the prober's folder, whose record has the key's notes and channels.
    pub data: Option<PathBuf>,
    /// The relay's or the prober's data folder, which has the key's files if that node cannot write beside the key.
    pub nodes_data: Option<PathBuf>,
    pub is_prober: bool,
    /// The client's configuration. Its key may be another.
    pub client: Config,
    /// A network file that was named for this key alone.
    pub network: Option<PathBuf>,
}

/// A key, and the ways to its owner and to the ledger.
pub struct Session {
    pub files: Files,
    pub key: SecretKey,
    pub owner: Arc<Caller>,
    /// The owner of the client's relays.
    client: Arc<Caller>,
    pub uplink: Uplink,
    pub output: Output,
}

impl Files {
    fn is_clients_key(&self) -> bool {
        self.key.canonicalize().ok() == self.client.key.canonicalize().ok()
    }

    fn home(&self) -> Home {
        let clients_data = self.is_clients_key().then_some(&self.client.data);
        let data = self.data.as_ref().or(self.nodes_data.as_ref()).or(clients_data);
        Home::of(&self.key, data.map(PathBuf::as_path))
    }
}

impl Session {
    pub async fn open(files: Files, output: Output) -> anyhow::Result<Self> {
        let _progress = spinner("Opening the wallet");
        let key = read_key(&files.key)?;
        let call = |access| Caller::new(files.home(), key.clone(), files.data.clone(), access);
        let config = &files.client;
        let (owner, client);
        if files.is_clients_key() || files.network.is_none() && !config.key.exists() {
            let config = Config { key: files.key.clone(), ..config.clone() };
            owner = call(LedgerAccess::Client(config.into()))?;
            client = Some(owner.clone());
        } else {
            // Only a client's own key dials its relays, since any of them may be its exit.
            let of_client = || {
                let home = Home::of(&config.key, Some(&config.data));
                let access = LedgerAccess::Client(config.clone().into());
                Caller::new(home, files::read_key(&config.key)?, Some(config.data.clone()), access)
            };
            let uplink;
            (client, uplink) = match &files.network {
                Some(path) => {
                    let (network, found) =
                        tollgate_uplink::find_validators(path, config.source).await?;
                    (of_client().ok(), Uplink::direct(network, &found, config.source))
                }
                None => {
                    let client = of_client()?;
                    (Some(client.clone()), client.uplink().await?)
                }
            };
            owner = call(LedgerAccess::Given(uplink))?;
        }
        let client = client.unwrap_or_else(|| owner.clone());
        Ok(Self { uplink: owner.uplink().await?, files, key, owner, client, output })
    }

    pub async fn finish(self) {
        self.owner.finish().await;
        self.client.finish().await;
    }

    pub async fn balance(&self) -> anyhow::Result<()> {
        let Some(data) = &self.files.data else {
            // The answer tells of any restart. Only one can have lost a decision, and following waits for other commands.
            let mut account = self.account().await?;
            if self.uplink.network().origin().restart.is_some() {
                self.follow_ledger().await?;
                account = self.account().await?;
            }
            return balance::show_account(self.key.id(), account, &self.uplink, self.output);
        };
        let request = Request::Balance { data: data.into() };
        let reply = self.ask("Reading the balance", request).await?;
        let Reply::Statement(statement) = reply else { bail!(Reply::WRONG) };
        self.learn_dates_of(&statement.account).await;
        balance::show(self.key.id(), statement, &self.uplink, self.output)
    }

    pub async fn history(&self) -> anyhow::Result<()> {
        let data = self.files.data.as_ref().filter(|_| !self.files.is_prober).map(Into::into);
        let reply = self.ask("Reading the history", Request::History { data }).await?;
        let Reply::History { movements, remarks } = reply else { bail!(Reply::WRONG) };
        history::show(&movements, remarks, self.output)
    }

    pub async fn send(
        &self,
        to: Recipient,
        amount: Amount,
        id: Option<&str>,
    ) -> anyhow::Result<()> {
        recipient::check(&[to], &self.uplink, self.output).await?;
        let (request, origin) = match id {
            Some(id) => (RequestId::named(id), Origin::KeepsId),
            None => (RequestId::random(), Origin::Command),
        };
        self.pay(Request::Send { request, to: to.account, amount, origin }).await.map(drop)
    }

    /// It sends nothing unless every line is sound and the account covers them all.
    pub async fn send_list(&self, file: &Path, again: bool) -> anyhow::Result<()> {
        let (recipients, lines): (Vec<_>, _) = list::parse(&text::read(file)?)?.into_iter().unzip();
        recipient::check(&recipients, &self.uplink, self.output).await?;
        self.pay(Request::SendList { lines, again, run: None }).await.map(drop)
    }

    pub async fn confirm_history(&self) -> anyhow::Result<()> {
        self.ask(WAITING, Request::ConfirmHistory).await?;
        let text =
            "Confirmed. Back up the `.history` file beside the key again, since it records this.";
        self.output.show(&json!({ "is_confirmed": true }), text)
    }

    pub async fn gift(
        &self,
        amount: Amount,
        invite: bool,
        renewal: gifts::Renewal,
        options: gifts::Options,
    ) -> anyhow::Result<()> {
        let allowance = allowances::terms(amount, renewal.every, renewal.cap)?;
        // A machine with no client knows no relays, and has to buy some.
        if !options.is_single()
            || allowance.is_some()
            || (invite && !Access::has_joined(&self.files.client.data))
        {
            let kind = if invite { Kind::Invitation } else { Kind::Gift };
            return self.give_many(kind, amount, allowance, options).await;
        }
        let invitation = if invite { Some(self.invitation().await?) } else { None };
        let request = Request::Give(GiftRequest {
            id: RequestId::random(),
            amount,
            origin: Origin::Command,
            invitation: invitation.clone(),
        });
        let progress = spinner(WAITING);
        let show = |report| {
            let Report::Gave { mut link, copies, is_repeat, .. } = report else { return Ok(()) };
            progress.finish_and_clear();
            if let Some(invitation) = invitation.clone() {
                link = Invitation { gift: Some(link.parse()?), ..invitation }.to_string();
            }
            let shown = self
                .output
                .show(&json!({ "link": link, "amount": amount, "is_repeat": is_repeat }), &link);
            shown.with_context(|| format!("the gifts made so far are in {copies}"))?;
            if is_repeat {
                error_line(
                    "\nAn earlier command had begun this. It is the same gift, and is paid for once.",
                );
            }
            if !self.output.json {
                error_line(format_args!(
                    "\nWhoever opens it first gets {amount}. A copy is in {copies}."
                ));
            }
            Ok(())
        };
        self.owner.ask_and_show(request, show).await.map(drop)
    }

    pub async fn invite(&self) -> anyhow::Result<()> {
        let link = if Access::has_joined(&self.files.client.data) {
            self.invitation().await?
        } else {
            let reply = self.ask(WAITING, Request::BuyInvitation(RequestId::random())).await?;
            let Reply::Invitation(invitation) = reply else { bail!(Reply::WRONG) };
            invitation
        };
        self.output.show(&json!({ "link": link }), link)
    }

    pub async fn invitation(&self) -> anyhow::Result<Invitation> {
        let Reply::Invitation(invitation) = self.client.ask(Request::Invite).await? else {
            bail!(Reply::WRONG)
        };
        Ok(invitation)
    }

    pub async fn redeem(&self, link: String) -> anyhow::Result<()> {
        if !self.pay(Request::Redeem { link }).await? {
            let text = "This wallet has already redeemed that gift, so nothing more was added.";
            self.output.show(&json!({ "amount": Amount::ZERO, "is_repeat": true }), text)?;
        }
        match self.collect_allowances().await {
            Ok(_) if self.output.json => {}
            Ok(done) => allowances::describe_all(&done).into_iter().for_each(error_line),
            Err(error) => error_line(format_args!(
                "If that gift renews, run `tollgate wallet allowances` or start the client: {error:#}"
            )),
        }
        Ok(())
    }

    pub async fn trade(&self, command: super::trade::Command) -> anyhow::Result<()> {
        let home = self.files.home();
        let customer = Customer::of_command(self.key.clone(), self.uplink.clone(), &home).await?;
        let owner = self.owner.clone();
        let customer = owner::with_wallet(customer, self.uplink.network(), move |request| {
            let owner = owner.clone();
            async move { owner.ask(request).await }
        });
        super::trade::run(command, &customer, (&self.key, &self.uplink), self.output).await
    }

    pub async fn stake(&self, role: Stake) -> anyhow::Result<()> {
        let params = self.uplink.network().params();
        let action = match role {
            Stake::Relay { bond, claim_mbps } => {
                let _progress = spinner("Finding this machine's address");
                let prefix = retry(|| self.uplink.prefix(None)).await?;
                let stake = bond.stake.unwrap_or(params.relay_stake);
                Action::Relay { stake, claim: Rate::mbps(claim_mbps), tag: prefix.tag() }
            }
            Stake::Prober { bond, link_mbps } => Action::Prober {
                stake: bond.stake.unwrap_or(params.prober_stake),
                link: Rate::mbps(link_mbps),
            },
            Stake::Validator { bond, peers, api } => {
                tollgate_config::address::check_dialable(&peers).context("bad --peers")?;
                tollgate_config::address::check_dialable(&api).context("bad --api")?;
                let endpoint = Endpoint { id: self.key.id(), peers, api };
                if !self.output.json {
                    error_line(format_args!(
                        "To admit a newcomer, over two thirds of the committee must each run:\n  \
                         tollgate wallet approve validator {}",
                        endpoint.id
                    ));
                }
                let account = self.account().await?;
                let own = account
                    .bonds
                    .iter()
                    .find(|own| own.role == Role::Validator && own.returns.is_none());
                let least = own.map_or(params.validator_stake, |own| own.stake);
                Action::Validator { stake: bond.stake.unwrap_or(least), endpoint }
            }
        };
        self.show_bonds(&self.act(action).await?).await
    }

    pub async fn collect(&self) -> anyhow::Result<()> {
        let float = match &self.files.data {
            Some(data) => self.collect_float(data).await?,
            None => None,
        };
        let mut account = self.account().await?;
        let has_earned = account
            .bonds
            .iter()
            .any(|bond| bond.role == Role::Prober && bond.earned > Amount::ZERO);
        ensure!(has_earned || float.is_some(), "this account has no prober's pay to collect");
        if has_earned {
            account = self.act(Action::Collect).await?;
        }
        let mut text = format!("Collected. The account has {}.", account.balance);
        let locked = float.map_or(Amount::ZERO, |float| float.total() - float.account);
        if locked > Amount::ZERO {
            text += &format!(" Another {locked} is not free yet; run this again in a few days.");
        }
        self.output.show(&account, text)
    }

    pub async fn unstake(&self, role: RoleName, at_once: bool) -> anyhow::Result<()> {
        let role = match role {
            RoleName::Relay => Role::Relay,
            RoleName::Prober => Role::Prober,
            RoleName::Validator => Role::Validator,
        };
        // One that has left gets no score, so there is nothing to wait for.
        let is_in_force = |bond: &Bond| bond.role == role && bond.returns.is_none();
        if role == Role::Relay && !at_once && self.account().await?.bonds.iter().any(is_in_force) {
            leaving::drain(&self.uplink, self.key.id()).await?;
        }
        self.show_bonds(&self.act(Action::Unbond(role)).await?).await
    }

    /// Moves what is in notes and purses to the account, unless a prober is running on them.
    async fn collect_float(&self, data: &Path) -> anyhow::Result<Option<Balance>> {
        const COLLECTING: &str = "Collecting notes and change";
        if !self.files.is_prober
            && let Reply::Collected(Some(balance)) = self.ask(COLLECTING, Request::Collect).await?
        {
            return Ok(Some(balance));
        }
        self.owner.finish().await;
        let ownership = match owner::take_over(&self.files.home()).await {
            Err(error) if error.is_in_use() => return Ok(None),
            ownership => ownership?,
        };
        // The session's uplink may lead through the owner, which is now this wallet.
        let (uplink, relays) = self.owner.find_ledger(&ownership).await?;
        let relays = (!self.files.is_prober).then_some(relays);
        let _progress = spinner(COLLECTING);
        owner::collect_stopped(ownership, self.key.clone(), data, uplink, relays).await.map(Some)
    }

    /// Prints each payment as it is made, and says whether there was any.
    async fn pay(&self, request: Request) -> anyhow::Result<bool> {
        let progress = spinner(WAITING);
        let mut is_any = false;
        let show = |report| {
            is_any = true;
            progress.suspend(|| show_payment(report, self.output))
        };
        self.owner.ask_and_show(request, show).await?;
        Ok(is_any)
    }

    /// Anything but a payment.
    pub async fn act(&self, action: Action) -> anyhow::Result<AccountState> {
        let request = Request::Act { request: RequestId::random(), action: codec::encode(&action) };
        let Reply::Account(account) = self.ask(WAITING, request).await? else {
            bail!(Reply::WRONG)
        };
        Ok(account)
    }

    pub async fn ask(&self, doing: &'static str, request: Request) -> anyhow::Result<Reply> {
        let _progress = spinner(doing);
        self.owner.ask(request).await
    }

    /// Has the key's owner bring it up to date, for a command that asks the ledger itself. That command must work even
    /// where the key's files cannot be written.
    async fn follow_ledger(&self) -> anyhow::Result<()> {
        if !Wallet::has_past(&self.files.home()) {
            return Ok(());
        }
        match self.ask(WAITING, Request::FollowLedger).await {
            Err(error) if Cause::of(&error) == Cause::Unreachable => return Err(error),
            Err(error) => error_line(format_args!(
                "If a restart of the network has lost a revocation, cap or reclaim, it was not made again: {error:#}"
            )),
            Ok(_) => {}
        }
        Ok(())
    }

    async fn account(&self) -> Result<AccountState, WalletError> {
        let _progress = spinner("Reading the account");
        retry(|| self.uplink.account(self.key.id())).await
    }

    async fn show_bonds(&self, account: &AccountState) -> anyhow::Result<()> {
        self.learn_dates_of(account).await;
        let lines: Vec<_> = balance::describe_bonds(account, &self.uplink).collect();
        self.output.show(account, lines.join("\n"))
    }

    /// It takes a checkpoint to say when a bond returns.
    async fn learn_dates_of(&self, account: &AccountState) {
        if account.bonds.iter().any(|bond| bond.returns.is_some()) {
            retry(|| self.uplink.tip()).await.ok();
        }
    }
}

pub const WAITING: &str = "Waiting for the ledger";

pub async fn restore(files: Files, output: Output) -> anyhow::Result<()> {
    let key = read_phrase()?;
    install_key(&key, &files.key)?;
    let id: AccountId = key.id();
    let leave_to_client = || {
        let advice = "A client finds its notes and channels when it next starts.";
        let text = format!("Restored account {}.\n{advice}", id.to_bech32m());
        output.show(&json!({ "account": id }), text)
    };
    let Some(data) = files.data.clone() else { return leave_to_client() };
    let config = Config { key: files.key.clone(), data: data.clone(), ..files.client.clone() };
    let progress = spinner("Looking for notes, channels and change");
    match owner::take_over(&files.home()).await {
        Err(error) if error.is_in_use() => {
            let running =
                Caller::new(files.home(), key, None, LedgerAccess::Client(config.into()))?;
            if let Reply::Later = running.ask(Request::Restore { data: data.into() }).await? {
                drop(progress);
                return leave_to_client();
            }
        }
        ownership => {
            let ownership = ownership?;
            Wallet::restore_later(&data)?;
            if config.network.is_none() && config.invite.is_none() {
                drop(progress);
                return leave_to_client();
            }
            let access = Access::find(&ownership, &config, None, None).await?;
            let (wallet, _owner) = Owner::with_wallet(&ownership, key, &data, access.uplink())?;
            owner::search(&wallet).await?;
            wallet.stop().await?;
        }
    }
    drop(progress);
    let session = Session::open(files, output).await?;
    let shown = session.balance().await;
    session.finish().await;
    shown
}

fn read_phrase() -> anyhow::Result<SecretKey> {
    /// Many times a phrase with a page of notes around it.
    const MAX_BYTES: usize = 1 << 16;
    if std::io::stdin().is_terminal() {
        error_line("Type the 24 words, then press Enter and Ctrl-D.");
    }
    let mut bytes = Vec::new();
    std::io::stdin().take(MAX_BYTES as u64).read_to_end(&mut bytes)?;
    ensure!(bytes.len() < MAX_BYTES, "that is far too long for a seed phrase");
    Ok(key_of(&text::decode(&bytes)?)?)
}

fn show_payment(report: Report, output: Output) -> anyhow::Result<()> {
    match report {
        Report::Begun { .. }
        | Report::Ordered { .. }
        | Report::Gave { .. }
        | Report::Made { .. } => Ok(()),
        Report::Sent { transfer: Transfer { to, amount, .. }, balance, is_repeat } => {
            let payment = format!("{amount} to {}", to.to_bech32m());
            let text = if is_repeat {
                format!(
                    "Sent {payment} once: an earlier command had begun it. The account has {balance} left."
                )
            } else {
                format!("Sent {payment}. After any fee, the account has {balance} left.")
            };
            let value =
                json!({ "to": to, "amount": amount, "balance": balance, "is_repeat": is_repeat });
            output.show(&value, text).context("it was sent")
        }
        Report::Redeemed(amount) => output.show(
            &json!({ "amount": amount, "is_repeat": false }),
            format_args!("Redeemed {amount}."),
        ),
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{AllowanceTerms, Params};
    use tollgate_testkit::Chain;
    use tollgate_wallet::Order;

    use super::*;
    use crate::owner::GiftsAction;

    /// A command that is given only a key and a network, as a treasury's is.
    fn treasury(chain: &Arc<Chain>, key_file: &Path) -> Session {
        let files = Files {
            key: key_file.into(),
            data: None,
            nodes_data: None,
            is_prober: false,
            client: Config::default(),
            network: None,
        };
        let key = read_key(key_file).unwrap();
        let uplink = chain.uplink();
        let access = LedgerAccess::Given(uplink.clone());
        let owner = Caller::new(files.home(), key.clone(), None, access).unwrap();
        Session { files, key, client: owner.clone(), owner, uplink, output: Output { json: true } }
    }

    #[tokio::test(start_paused = true)]
    async fn a_treasurys_balance_or_payment_makes_a_lost_revocation_again() {
        const AMOUNT: Amount = Amount(1 << 30);
        for is_balance in [true, false] {
            let key = SecretKey::generate();
            let chain = Chain::start(Params::for_epoch_ms(60_000), &[(key.id(), Amount(1 << 40))]);
            let balance = || chain.ledger(|ledger| ledger.account(key.id())).balance;
            let folder = tempfile::tempdir().unwrap();
            let key_file = folder.path().join("treasury.key");
            files::write_key(&key_file, &key).unwrap();
            let session = treasury(&chain, &key_file);
            let order = Order {
                name: "office".into(),
                is_named: true,
                kind: Kind::Gift,
                amount: AMOUNT,
                count: 1,
                labels: Vec::new(),
                life_ms: None,
                allowance: Some(AllowanceTerms { every_ms: 60_000, max_periods: None }),
            };
            session.owner.ask(Request::GiveMany(order)).await.unwrap();
            let (backup, unrevoked) = (chain.backup(), balance());
            let action = GiftsAction::Revoke(Some(vec![1]));
            session.owner.ask(Request::Gifts { name: "office".into(), action }).await.unwrap();
            session.finish().await;

            chain.restart_from(&backup);
            let session = treasury(&chain, &key_file);
            if is_balance {
                session.balance().await.unwrap();
            } else {
                let (request, to) = (RequestId::random(), AccountId([1; 32]));
                let send =
                    Request::Send { request, to, amount: Amount(1), origin: Origin::Command };
                session.pay(send).await.unwrap();
            }
            assert!(balance() > unrevoked, "its gift has not come back");
        }
    }
}
