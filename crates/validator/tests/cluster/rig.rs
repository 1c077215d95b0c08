//! Real validators in this process, on real sockets and files, and a user and a relay to serve.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use parking_lot::Mutex;
use serde_json::Value;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_util::task::AbortOnDropHandle;
use tollgate_engine::Founding;
use tollgate_platform::files;
use tollgate_platform::testing::spare_address;
use tollgate_protocol::{
    AccountId, AccountTx, Action, AddressTag, Allocation, Amount, BlindedNote, ByteCount, Claims,
    Denomination, Endpoint, Epoch, Genesis, Network, NetworkFile, Note, NoteRequest, Params, Pay,
    Purchase, Query, Rate, Receipt, Refusal, SecretKey, Signed, Transaction, Withdrawal,
};
use tollgate_uplink::{Answer, CallError, Uplink};
use tollgate_validator::{
    Config, ExportOptions, Handle, Handover, History, Hooks, RateLimits, StartError, Validator,
};

/// Far longer than anything takes, even on a loaded machine.
const GIVE_UP: Duration = Duration::from_secs(120);

pub struct Rig {
    pub network: Network,
    pub endpoints: Vec<Endpoint>,
    pub keys: Vec<SecretKey>,
    pub uplink: Uplink,
    pub user: SecretKey,
    pub relay: SecretKey,
    configs: Vec<Config>,
    running: Vec<Option<Handle>>,
    /// The relay, as far as it tells validators that it remembers nothing.
    forgetful_relay: Option<AbortOnDropHandle<()>>,
    /// Of each account's last order.
    valid_through: Mutex<BTreeMap<AccountId, Epoch>>,
    folder: TempDir,
}

/// Tries until it gives something.
pub async fn eventually<T>(what: &str, attempt: impl AsyncFn() -> Option<T>) -> T {
    let attempts = async {
        loop {
            if let Some(found) = attempt().await {
                return found;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let found = tokio::time::timeout(GIVE_UP, attempts).await;
    found.unwrap_or_else(|_| panic!("gave up waiting for {what}"))
}

impl Rig {
    /// Four founders, none started yet, and so many funded validators who are not founders.
    pub fn new(epoch_ms: u64, outsiders: usize) -> Self {
        Self::with_params(Params::for_epoch_ms(epoch_ms), outsiders)
    }

    pub fn with_params(params: Params, outsiders: usize) -> Self {
        // Left for `scripts/test` or `cargo clean` to remove: a validator that is still writing as its
        // folder goes stops the process.
        let parent = std::env::var_os("TMPDIR").unwrap_or(env!("CARGO_TARGET_TMPDIR").into());
        let mut folder = tempfile::tempdir_in(parent).unwrap();
        folder.disable_cleanup(true);
        let keys: Vec<_> = (0..4 + outsiders).map(|_| SecretKey::generate()).collect();
        let founding = Founding::among(&keys[..4]).unwrap().with_term_blocks(40);
        let user = SecretKey::generate();
        let relay = SecretKey::generate();
        let funded = [&user, &relay].into_iter().chain(&keys[4..]);
        let genesis = Genesis {
            name: "test".into(),
            key: founding.key(),
            mint: founding.mint(),
            params,
            validators: founding.validators(),
            accounts: (funded.map(|key| Allocation { account: key.id(), amount: Amount(1 << 50) }))
                .collect(),
            snapshot: None,
            predecessors: Vec::new(),
            policy: Default::default(),
            version: tollgate_protocol::Version::NEWEST,
        };
        let configs: Vec<_> = (0..keys.len())
            .map(|key| {
                Config::new(&folder.path().join(key.to_string()), spare_address(), spare_address())
            })
            .collect();
        let endpoint = |(key, config): (&SecretKey, &Config)| Endpoint {
            id: key.id(),
            peers: config.peers.to_string(),
            api: config.api.to_string(),
        };
        let endpoints: Vec<_> = keys.iter().zip(&configs).map(endpoint).collect();
        let file = NetworkFile { genesis: genesis.clone(), endpoints: endpoints[..4].to_vec() };
        for (key, config) in keys.iter().zip(&configs) {
            files::create_folder(&config.data).unwrap();
            files::write_key(&config.key, key).unwrap();
            files::write(&config.founding, &founding.to_bytes()).unwrap();
            tollgate_config::save(&config.network, &file).unwrap();
        }
        let network = Network::new(genesis).unwrap();
        let uplink = Uplink::direct(network.clone(), &endpoints, None);
        let running = keys.iter().map(|_| None).collect();
        Self {
            network,
            endpoints,
            keys,
            uplink,
            user,
            relay,
            configs,
            running,
            forgetful_relay: None,
            valid_through: Mutex::default(),
            folder,
        }
    }

    /// Four running validators, with the relay bonded.
    pub async fn started(epoch_ms: u64) -> Self {
        let mut rig = Self::new(epoch_ms, 0);
        for validator in 0..4 {
            rig.start(validator);
        }
        rig.bond_relay().await;
        rig
    }

    /// Sets what validators give for nothing, from their next start.
    pub fn allow(&mut self, rate_limits: RateLimits) {
        self.configs.iter_mut().for_each(|config| config.rate_limits = rate_limits);
    }

    /// Sets how much of the settled epochs one keeps, likewise.
    pub fn set_history(&mut self, validator: usize, history: History) {
        self.configs[validator].history = history;
    }

    /// Says that the log has begun, likewise, as the program does after a founder's first start.
    pub fn await_log(&mut self) {
        self.configs.iter_mut().for_each(|config| config.awaits_log = true);
        let uplink = Uplink::direct(self.network.clone(), &self.endpoints, None);
        let remember = uplink.remember(&self.file("nowhere/head"), Some(self.relay.clone()));
        self.forgetful_relay = Some(AbortOnDropHandle::new(tokio::spawn(remember)));
    }

    /// Names four witnesses, likewise, and returns their configurations.
    pub fn name_witnesses(&mut self) -> [tollgate_witness::Config; 4] {
        let configs = [0, 1, 2, 3].map(|number| tollgate_witness::Config {
            network: self.file("network.toml"),
            key: self.file(&format!("witness-{number}.key")),
            data: self.file(&format!("witness-{number}")),
            api: None,
            ..Default::default()
        });
        std::fs::copy(&self.configs[0].network, &configs[0].network).unwrap();
        let ids = configs.iter().map(|config| files::read_or_create_key(&config.key).unwrap().id());
        let named = Vec::from_iter(ids).try_into().ok();
        self.configs.iter_mut().for_each(|config| config.witnesses.clone_from(&named));
        configs
    }

    /// A file that is no validator's.
    pub fn file(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Sets how many threads each checks signatures on, likewise.
    pub fn set_workers(&mut self, workers: usize) {
        self.configs.iter_mut().for_each(|config| config.workers = workers.try_into().ok());
    }

    /// Gives these founders new ports, likewise, and corrects their own network files.
    pub fn relocate(&mut self, founders: &[usize]) {
        for &founder in founders {
            let Config { peers, api, .. } = &mut self.configs[founder];
            (*peers, *api) = (spare_address(), spare_address());
            self.endpoints[founder].peers = peers.to_string();
            self.endpoints[founder].api = api.to_string();
        }
        let genesis = self.network.genesis().clone();
        let file = NetworkFile { genesis, endpoints: self.endpoints[..4].to_vec() };
        for &founder in founders {
            tollgate_config::save(&self.configs[founder].network, &file).unwrap();
        }
        if self.forgetful_relay.is_some() {
            self.await_log();
        }
    }

    pub fn start(&mut self, validator: usize) {
        self.start_with(validator, Hooks::default());
    }

    pub fn start_with(&mut self, validator: usize, hooks: Hooks) {
        let handle = tollgate_validator::start(&self.configs[validator], hooks).unwrap();
        self.running[validator] = Some(handle);
    }

    /// Keeps the list beside a running validator's network file current, as the program does.
    pub fn follow_committee(&self, validator: usize) -> Result<Uplink, StartError> {
        self.running[validator].as_ref().unwrap().follow_committee(&self.configs[validator])
    }

    pub fn config(&self, validator: usize) -> Config {
        self.configs[validator].clone()
    }

    pub async fn stop(&mut self, validator: usize) {
        self.running[validator].take().unwrap().stop().await;
    }

    /// Stops them all as the runbook does before an export: the first two last, once the log has halted and they
    /// have exchanged their last blocks. One that stops under a running log may have a final block without its batches.
    pub async fn halt(&mut self) {
        for validator in 2..self.running.len() {
            self.stop(validator).await;
        }
        let are_level = async || {
            let survivors = [0, 1].map(|validator| self.validator(validator).status());
            let end = survivors[0].known_height.max(survivors[1].known_height);
            survivors.iter().all(|status| status.stalled && status.height == end).then_some(())
        };
        eventually("the survivors to have every final block", are_level).await;
        self.stop(0).await;
        self.stop(1).await;
    }

    pub async fn finish(self) {
        futures::future::join_all(self.running.into_iter().flatten().map(Handle::stop)).await;
    }

    pub fn validator(&self, validator: usize) -> &Validator {
        self.running[validator].as_ref().unwrap().validator()
    }

    pub fn data(&self, validator: usize) -> PathBuf {
        self.configs[validator].data.clone()
    }

    /// The height of the oldest snapshot on a validator's disk, before which its log is pruned.
    pub fn oldest_snapshot(&self, validator: usize) -> Option<u64> {
        let kept = std::fs::read_dir(self.data(validator).join("snapshots")).ok()?.flatten();
        kept.filter_map(|file| file.path().file_stem()?.to_str()?.parse().ok()).min()
    }

    /// An uplink to one validator alone.
    pub fn through(&self, validator: usize) -> Uplink {
        Uplink::direct(self.network.clone(), &self.endpoints[validator..=validator], None)
    }

    /// Submits until the ledger has answered.
    pub async fn submit(&self, transaction: Transaction) -> Answer {
        self.try_submit(transaction).await.unwrap()
    }

    async fn try_submit(&self, transaction: Transaction) -> Result<Answer, CallError> {
        let attempt = async || match self.uplink.submit(transaction.clone()).await {
            Err(CallError::Unanswered(_)) => None,
            answer => Some(answer),
        };
        eventually("a proof", attempt).await
    }

    pub async fn order(&self, key: &SecretKey, action: Action) -> Answer {
        let sign = async || self.uplink.sign_order(key, action.clone()).await.ok();
        let order = eventually("a nonce", &sign).await;
        let Transaction::Account(signed) = &order else { unreachable!("it is an order") };
        let earlier = self.valid_through.lock().insert(key.id(), signed.unverified().valid_through);
        match self.try_submit(order).await {
            // A founder's account is empty, so the ledger may have forgotten it since its nonce was read.
            Err(CallError::Refused(Refusal::WrongNonce { expected: 0 }))
                if self.keys[..4].iter().any(|founder| founder.public() == key.public()) =>
            {
                let read = self.submit(Transaction::query(Query::Accounts(vec![key.id()]))).await;
                let has_expired = earlier.is_some_and(|last| last < read.checkpoint.epoch);
                assert!(has_expired, "an account was forgotten before its last order had expired");
                self.submit(eventually("a nonce", &sign).await).await
            }
            answer => answer.unwrap(),
        }
    }

    /// Begins era 1, by starting the first outsider and admitting it.
    pub async fn begin_era(&mut self) {
        self.start(4);
        let stake = self.network.params().validator_stake;
        let endpoint = self.endpoints[4].clone();
        self.order(&self.keys[4], Action::Validator { stake, endpoint }).await;
        for founder in &self.keys[..3] {
            self.order(founder, Action::Approve(self.keys[4].id())).await;
        }
        let has_begun = async || self.uplink.tip().await.ok().filter(|_| self.network.era().0 > 0);
        eventually("era 1", has_begun).await;
    }

    /// Waits until the founders keep only snapshots in which past eras have files of their own.
    pub async fn flush_past_eras(&self) {
        self.settle(0, self.validator(0).status().epoch.0 + 1).await;
        for validator in 0..4 {
            let before = self.metric(validator, "snapshots_total").await;
            let are_newer = async || {
                (self.metric(validator, "snapshots_total").await >= before + 2).then_some(())
            };
            eventually("newer snapshots", are_newer).await;
        }
    }

    pub async fn bond_relay(&self) {
        let stake = self.network.params().relay_stake;
        let tag = AddressTag([0; 16]);
        self.order(&self.relay, Action::Relay { stake, claim: Rate::mbps(50), tag }).await;
    }

    pub async fn open_channel(&self) -> SecretKey {
        let deposit = (Denomination::LARGEST.value() - self.network.params().open_fee).buys();
        self.buy(&self.note().await, Purchase::Channel { relay: self.relay.id(), deposit }).await.0
    }

    /// Buys a pass. Returns its key, and what the ledger said.
    pub async fn buy_pass(&self) -> (SecretKey, Answer) {
        self.buy(&self.note().await, Purchase::Pass).await
    }

    /// Withdraws a note of the newest era.
    pub async fn note(&self) -> (Note, SecretKey) {
        let key = SecretKey::generate();
        let era = self.network.era();
        let blinded_note = [BlindedNote::new(&key, era)];
        let blinded = blinded_note[0].blind(self.network.id());
        let request = NoteRequest { denomination: Denomination::LARGEST, blinded };
        self.order(&self.user, Action::Withdraw(Withdrawal::new(era, vec![request]))).await;
        (eventually("a note", async || self.uplink.notes(&blinded_note).await.ok()).await[0], key)
    }

    /// Puts a note into a new purse, and makes a purchase from that.
    pub async fn buy(&self, note: &(Note, SecretKey), purchase: Purchase) -> (SecretKey, Answer) {
        let (payment, key) = self.payment(note, purchase).await;
        (key, self.submit(payment).await)
    }

    pub async fn payment(
        &self,
        note: &(Note, SecretKey),
        purchase: Purchase,
    ) -> (Transaction, SecretKey) {
        let id = self.network.id();
        let purse = SecretKey::generate();
        let tip = eventually("a checkpoint", async || self.uplink.tip().await.ok()).await;
        let valid_through = tip.epoch.plus(AccountTx::LIFE_EPOCHS);
        Pay::new(id, purse.id(), valid_through, 0, std::slice::from_ref(note), purchase)
            .sign(id, &purse)
    }

    pub fn receipt(&self, channel: &SecretKey, total: u64) -> Receipt {
        *Receipt::sign(self.network.id(), channel, ByteCount(total))
    }

    pub fn claims(&self, sender: &SecretKey, receipts: Vec<Receipt>) -> Transaction {
        let claims = Claims { receipts, close: Vec::new() };
        Transaction::Claims(Signed::new(self.network.id(), sender, claims))
    }

    /// Saves a total, and returns the epoch in which it counts.
    pub async fn save(&self, channel: &SecretKey, total: u64) -> u64 {
        let claims = self.claims(&self.relay, vec![self.receipt(channel, total)]);
        match self.submit(claims).await.result {
            tollgate_protocol::TxResult::Saved { epoch, refused, .. } if refused.is_empty() => {
                epoch.0
            }
            other => panic!("{other:?}"),
        }
    }

    /// The status and body of a plain HTTP/1.1 request.
    pub async fn http(&self, validator: usize, head: &str, body: &[u8]) -> (u16, Vec<u8>) {
        let mut stream = TcpStream::connect(self.configs[validator].api).await.unwrap();
        let length = body.len();
        let head = format!(
            "{head} HTTP/1.1\r\nHost: test\r\nContent-Length: {length}\r\nConnection: close\r\n\r\n"
        );
        stream.write_all(&[head.as_bytes(), body].concat()).await.unwrap();
        let mut answer = Vec::new();
        stream.read_to_end(&mut answer).await.unwrap();
        let body = answer.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap() + 4;
        (str::from_utf8(&answer[9..12]).unwrap().parse().unwrap(), answer[body..].to_vec())
    }

    /// The first answer that is not "catching up". `None` is "there is no such thing".
    pub async fn get(&self, validator: usize, path: &str) -> Option<Value> {
        let attempt = async || match self.http(validator, &format!("GET {path}"), &[]).await {
            (200, body) => Some(Some(serde_json::from_slice(&body).unwrap())),
            (404, _) => Some(None),
            (503, _) => None,
            (other, _) => panic!("{path} answered {other}"),
        };
        eventually(path, attempt).await
    }

    pub async fn saved(&self, validator: usize, channel: &SecretKey) -> Option<u64> {
        self.get(validator, &format!("/v1/channels/{}", channel.public())).await?["saved_bytes"]
            .as_u64()
    }

    pub async fn metric(&self, validator: usize, name: &str) -> u64 {
        let text = String::from_utf8(self.http(validator, "GET /metrics", &[]).await.1).unwrap();
        let prefix = format!("tollgate_validator_{name} ");
        text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }

    pub async fn settle(&self, validator: usize, epoch: u64) {
        let path = format!("/v1/epochs/{epoch}");
        eventually(&path, async || self.get(validator, &path).await).await;
    }
}

/// Exports a stopped validator's own disk.
pub fn export(config: &Config, declares_loss: bool) -> Result<Handover, StartError> {
    let options = ExportOptions { declares_loss, ..ExportOptions::default() };
    Ok(tollgate_validator::export(config, &config.data.join("handover"), &options)?.handover)
}
