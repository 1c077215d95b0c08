//! A user, a relay and a reader, who believe only certificates, and hold the network to its word.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::{
    AccountTx, Action, BadCertificate, BlindedNote, ByteCount, Checkpoint, Claims, Denomination,
    Epoch, EpochSummary, Note, NoteRequest, Pay, Payout, Purchase, Query, Receipt, SecretKey,
    Signed, Transaction, TxResult, Withdrawal,
};

use crate::cluster::{Cluster, RELAY, Site, USER, key};

pub struct Clients<'a> {
    cluster: &'a Cluster,
    channels: RefCell<Vec<Channel>>,
    /// The highest epoch in which a receipt was said to count.
    pub last_epoch: Cell<Epoch>,
    pub acknowledgements: Cell<usize>,
    epochs: RefCell<BTreeMap<Epoch, (EpochSummary, Vec<Payout>)>>,
}

#[derive(Clone)]
struct Channel {
    key: SecretKey,
    signed: u64,
    acknowledged: u64,
}

/// An answer that was on its way as its era ended is asked for again. Any other must be genuine.
fn unless_retired<T>(verified: Result<T, BadCertificate>) -> Option<T> {
    (!matches!(verified, Err(BadCertificate::Retired))).then(|| verified.unwrap())
}

impl<'a> Clients<'a> {
    /// A read whose nonce follows from the seed, so that every block's digest does.
    pub fn read(&self, query: Query) -> Transaction {
        Transaction::Query { nonce: self.cluster.simulation.host().uptime().as_nanos(), query }
    }

    pub fn new(cluster: &'a Cluster) -> Self {
        let last_epoch = Default::default();
        let acknowledgements = Default::default();
        Self {
            cluster,
            channels: RefCell::default(),
            last_epoch,
            acknowledgements,
            epochs: RefCell::default(),
        }
    }

    /// Has an order carried out once, signing it again if it expires on the way.
    pub async fn order(&self, signer: &SecretKey, action: Action) {
        let account = async || match self.query(Query::Accounts(vec![signer.id()])).await {
            (TxResult::Accounts(accounts), at) => (accounts[0].next_nonce, at.epoch),
            other => panic!("{other:?}"),
        };
        let (nonce, mut epoch) = account().await;
        loop {
            let valid_through = epoch.plus(AccountTx::LIFE_EPOCHS);
            let action = action.clone();
            let order = Signed::new(
                self.cluster.network.id(),
                signer,
                AccountTx { nonce, valid_through, action },
            );
            // A validator may refuse an order that has expired without logging it.
            let sent = self.submit(Transaction::Account(order));
            self.cluster.simulation.host().within(Duration::from_secs(8), sent).await;
            match account().await {
                (next, now) if next == nonce => epoch = now,
                (next, _) => return assert_eq!(next, nonce + 1, "an order was carried out twice"),
            }
        }
    }

    /// Buys the largest blind note for a key, and says in which epoch.
    pub async fn buy_note(&self, owner: &SecretKey) -> (Note, Epoch) {
        let network = &self.cluster.network;
        let denomination = Denomination::LARGEST;
        let (note, epoch) = loop {
            let era = network.era();
            let blinded_note = BlindedNote::new(owner, era);
            let blinded = blinded_note.blind(network.id());
            let withdrawal = Withdrawal::new(era, vec![NoteRequest { denomination, blinded }]);
            self.order(&key(USER), Action::Withdraw(withdrawal)).await;
            let minted =
                self.cluster.insist(Request::Mint(era, vec![blinded]), |response| match response {
                    Response::Minted(signed) => Some(signed[0]),
                    _ => None,
                });
            let minted = minted.await;
            let (_, tip) = self.submit(self.read(Query::Accounts(Vec::new()))).await;
            if network.era() == era {
                let signed = minted.expect("a paid note was called unpaid");
                break (blinded_note.unblind(&signed).unwrap(), tip.epoch);
            }
        };
        assert_eq!(Note::verify_all(network, &[note]), [true]);
        (note, epoch)
    }

    /// Buys a note, and opens a channel to the relay with it.
    pub async fn open_channel(&self) {
        let network = &self.cluster.network;
        let channel = key(100 + self.channels.borrow().len());
        let (note, epoch) = self.buy_note(&channel).await;
        let deposit = (note.denomination.value() - network.params().open_fee).buys();
        let purchase = Purchase::Channel { relay: key(RELAY).id(), deposit };
        let valid_through = epoch.plus(AccountTx::LIFE_EPOCHS);
        let pay = Pay::new(
            network.id(),
            channel.id(),
            valid_through,
            0,
            &[(note, channel.clone())],
            purchase,
        );
        let (payment, channel) = pay.sign(network.id(), &channel);
        let (result, _) = self.submit(payment).await;
        assert!(result.channel(channel.id()).is_some(), "{result:?}");
        self.channels.borrow_mut().push(Channel { key: channel, signed: 0, acknowledged: 0 });
    }

    /// The first channel's key.
    pub fn channel_key(&self) -> SecretKey {
        self.channels.borrow()[0].key.clone()
    }

    /// A receipt for the first channel, which the checks of promises know nothing of.
    pub fn receipt(&self, total: u64) -> Receipt {
        *Receipt::sign(self.cluster.network.id(), &self.channels.borrow()[0].key, ByteCount(total))
    }

    /// Signs for more bytes on every channel, and waits until that is saved.
    pub async fn pay(&self) {
        let id = self.cluster.network.id();
        let simulation = &self.cluster.simulation;
        let receipt = |channel: &mut Channel| {
            channel.signed += simulation.roll(1..500_000);
            *Receipt::sign(id, &channel.key, ByteCount(channel.signed))
        };
        let receipts: Vec<_> = self.channels.borrow_mut().iter_mut().map(receipt).collect();
        let sent = self.channels.borrow().clone();
        let claims = Signed::new(id, &key(RELAY), Claims { receipts, close: Vec::new() });
        let (TxResult::Saved { epoch, refused, .. }, _) =
            self.submit(Transaction::Claims(claims)).await
        else {
            panic!("claims were answered with something else");
        };
        assert_eq!(refused, []);
        for (channel, sent) in self.channels.borrow_mut().iter_mut().zip(sent) {
            channel.acknowledged = channel.acknowledged.max(sent.signed);
        }
        self.last_epoch.set(self.last_epoch.get().max(epoch));
        self.acknowledgements.set(self.acknowledgements.get() + 1);
    }

    /// Promises 1 and 2: what was acknowledged is still saved, and no more than was signed.
    pub async fn check_channels(&self) -> u64 {
        let before = self.channels.borrow().clone();
        let (result, _) = self
            .query(Query::Channels(before.iter().map(|channel| channel.key.id()).collect()))
            .await;
        let saved = |(before, after): (&Channel, &Channel)| {
            let saved = result.channel(before.key.id()).expect("a channel was lost").saved.0;
            assert!(
                (before.acknowledged..=after.signed).contains(&saved),
                "a receipt was lost or made up"
            );
            saved
        };
        before.iter().zip(&*self.channels.borrow()).map(saved).sum()
    }

    /// Promise 3: whatever a validator shows of an epoch is certified, and what all others showed.
    /// Returns the bytes newly saved in it.
    pub async fn read_epoch(&self, site: &Site, epoch: Epoch) -> Option<u64> {
        let Response::Payouts(summary, rows) = site.ask(Request::Payouts(epoch, 0)).await? else {
            return None;
        };
        let shown = (unless_retired(summary.verify(&self.cluster.network))?.clone(), rows.rows);
        // A fast clock may be 0.9 s ahead, and is given half a second more.
        let now = self.cluster.simulation.host().now();
        assert!(shown.0.end_ms <= now.plus_ms(1_400), "{epoch:?} was closed early");
        let mut epochs = self.epochs.borrow_mut();
        assert_eq!(
            *epochs.entry(epoch).or_insert_with(|| shown.clone()),
            shown,
            "an epoch changed"
        );
        let (first, _) = epochs.values().next().unwrap();
        assert_eq!(shown.0.supply.total(), first.supply.total(), "money was not conserved");
        if let Some((previous, _)) =
            epoch.0.checked_sub(1).and_then(|previous| epochs.get(&Epoch(previous)))
        {
            assert_eq!(shown.0.previous, previous.root());
        }
        Some(shown.1.iter().map(|row| row.signed_bytes.0).sum())
    }

    pub async fn query(&self, query: Query) -> (TxResult, Checkpoint) {
        self.submit(Transaction::Query { nonce: self.cluster.simulation.roll(..=u128::MAX), query })
            .await
    }

    /// Has a transaction logged, through any validator.
    pub async fn submit(&self, transaction: Transaction) -> (TxResult, Checkpoint) {
        let digest = transaction.digest();
        let proven = |response| {
            let Response::Proof(proof) = response else { return None };
            let (outcome, checkpoint) = unless_retired(proof.verify(&self.cluster.network))?;
            assert_eq!(outcome.transaction, digest);
            Some((outcome.result.clone(), *checkpoint))
        };
        self.cluster.insist(Request::Submit(transaction), proven).await
    }
}
