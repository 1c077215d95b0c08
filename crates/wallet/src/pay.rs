//! Carries out what the [outbox](crate::outbox) decides: it reads the account, saves, and only then sends.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tollgate_platform::{clock, files};
use tollgate_protocol::{
    AccountId, AccountState, Action, Amount, Digest, Refusal, Timestamp, Transaction,
};

use crate::error::{PaymentError, WalletError};
use crate::gift::Gift;
use crate::outbox::list::{Run, Transfer};
use crate::outbox::{self, Entry, Event, Order, Origin, Outcome, RequestId, Step};
use crate::retry::retry;
use crate::state::{Core, Reading};
use crate::store::on_disk;
use crate::wallet::Wallet;

/// The extension of the file beside a key that has its gifts' links.
const GIFTS: &str = "gifts";

/// A request that someone is waiting for. Whatever it is asked to do is done at most once under its id.
pub struct Payment<'a> {
    core: &'a Core,
    request: RequestId,
    is_only_waiter: bool,
}

/// A request has been carried out.
#[derive(Clone, Debug)]
pub struct Paid {
    /// The wallet's account afterwards.
    pub account: AccountState,
    /// Whether an earlier call had signed for it.
    pub is_repeat: bool,
}

impl Wallet {
    /// Begins a request, or takes it up again.
    pub fn payment(&self, request: RequestId) -> Payment<'_> {
        let is_only_waiter = self.core.state.lock().outbox.add_waiter(request);
        Payment { core: &self.core, request, is_only_waiter }
    }

    /// Moves a gift into the account, withdraws a newcomer's first few [expected](Self::expect) notes, and
    /// returns what arrived. Taking the same one again does nothing, and returns zero. If the ledger does not
    /// answer, the wallet goes on trying by itself.
    pub async fn redeem(&self, gift: Gift) -> Result<Amount, WalletError> {
        let payment = self.payment(RequestId::of_gift(gift.account()));
        let arrived = payment.redeem(gift).await?;
        payment.acknowledge().await.ok();
        Ok(arrived)
    }

    /// Whether this wallet has been asked to [redeem](Self::redeem) a gift before, whatever came of it.
    pub fn knows(&self, gift: Gift) -> bool {
        self.core.state.lock().outbox.get(RequestId::of_gift(gift.account())).is_some()
    }

    /// Gives the requests for a list's lines. They are those of the run numbered `begun`, or of one that was cut
    /// short in the last day, or else new. Other lines that were paid in the last day are refused, unless they are
    /// wanted `again`.
    pub async fn plan_list(
        &self,
        lines: &[Transfer],
        again: bool,
        begun: Option<u32>,
    ) -> Result<Run, PaymentError> {
        let core = &self.core;
        // Any reading tells the uplink the ledger's time.
        retry(|| core.read_account(core.key.id())).await?;
        retry(|| core.settle()).await?;
        let run = core.state.lock().outbox.handle_list(lines, again, begun, core.earliest_now());
        core.save_outbox().await?;
        run
    }

    /// Learns what became of the transactions that nobody waits for, without making any run.
    pub async fn settle(&self) -> Result<(), WalletError> {
        self.core.settle().await
    }

    /// The files that have the links of the gifts that were made here.
    pub fn gift_files(&self) -> Vec<PathBuf> {
        self.core.history.iter().flat_map(|history| history.ownership.files(GIFTS)).collect()
    }
}

impl Payment<'_> {
    /// Pays another account. Unless its `origin` keeps its id, it answers any equal request until it is
    /// [acknowledged](Self::acknowledge).
    pub async fn send(
        &self,
        to: AccountId,
        amount: Amount,
        origin: Origin,
    ) -> Result<Paid, PaymentError> {
        self.pay(Action::Transfer { to, amount }, Event::Sent { amount, to }, origin).await
    }

    /// Makes a gift.
    pub async fn give(&self, amount: Amount) -> Result<Gift, PaymentError> {
        let secret = self.core.key.derive("tollgate/gift-secret/1", &self.request.0);
        let gift = Gift::from_secret(Digest(secret).prefix(), amount);
        let is_new = self.core.state.lock().outbox.get(self.request).is_none();
        // The seed phrase does not cover gifts, so the link is on disk before it is worth anything.
        if is_new && let Some(history) = self.core.history.clone() {
            let line = format!("{gift} {amount}\n");
            on_disk(move || {
                history.ownership.write(GIFTS, |it| files::append(it, line.as_bytes()))
            })
            .await?;
        }
        let transfer = Action::Transfer { to: gift.account(), amount };
        match self.pay(transfer, Event::Gave { amount }, Origin::KeepsId).await {
            Err(error @ (PaymentError::Unconfirmed(_) | PaymentError::Forgotten)) => {
                let file = self.core.history.as_ref().map(|history| history.ownership.file(GIFTS));
                let copy = file.map(|file| format!(", and a copy is in {}", file.display()));
                Err(PaymentError::Unconfirmed(format!(
                    "{error}. If the gift is paid for, its link is {gift}{}",
                    copy.unwrap_or_default()
                )))
            }
            paid => paid.map(|_| gift),
        }
    }

    /// Stakes, votes, or does anything else that is no payment.
    pub async fn act(&self, action: Action) -> Result<AccountState, PaymentError> {
        Ok(self.pay(action, Event::Other, Origin::KeepsId).await?.account)
    }

    /// Like [`Wallet::redeem`], for [the gift's own request](RequestId::of_gift). It goes on returning what
    /// arrived until that is [acknowledged](Self::acknowledge).
    pub async fn redeem(&self, gift: Gift) -> Result<Amount, WalletError> {
        let arrived = self.core.redeem(gift).await?;
        Ok(if self.is_only_waiter { arrived } else { Amount::ZERO })
    }

    /// Records that the user has been told of it, after which an equal request means another payment.
    pub async fn acknowledge(&self) -> Result<(), WalletError> {
        let entry = self.core.state.lock().outbox.get(self.request).cloned();
        let Some(Entry { id, is_unreported: true, .. }) = entry else { return Ok(()) };
        let set = |to| self.core.state.lock().outbox.change(id, |entry| entry.is_unreported = to);
        set(false);
        self.core.save_outbox().await.inspect_err(|_| set(true))
    }

    async fn pay(
        &self,
        action: Action,
        event: Event,
        origin: Origin,
    ) -> Result<Paid, PaymentError> {
        let core = self.core;
        let has_signed = AtomicBool::new(false);
        let outcome = retry(|| self.attempt(&action, event, origin, &has_signed)).await;
        let outcome = outcome.unwrap_or_else(|error| Err(self.explain(error)));
        // One that is about to be acknowledged is saved with that.
        if (outcome.is_err() || origin == Origin::KeepsId)
            && let Err(error) = core.save_outbox().await
        {
            tracing::warn!("the history is not up to date: {error}");
        }
        Ok(Paid { account: outcome?, is_repeat: !has_signed.into_inner() })
    }

    /// Goes on until the request has an answer, or the ledger or the disk fails.
    async fn attempt(
        &self,
        action: &Action,
        event: Event,
        origin: Origin,
        has_signed: &AtomicBool,
    ) -> Result<Result<AccountState, PaymentError>, WalletError> {
        let Self { core, request, .. } = *self;
        let own = core.key.id();
        let _turn = core.nonce_lock.lock().await;
        let mut guess = core.recent_reading();
        loop {
            let is_guess = guess.is_some();
            let reading = match guess.take() {
                Some(guess) => guess,
                None => core.read_account(own).await?,
            };
            core.settle_by(own, &reading).await?;
            let now = core.earliest_now();
            let step = core.state.lock().outbox.handle_request(request, action, event, origin, now);
            let (id, order) = match step {
                Err(error) => return Ok(Err(error)),
                Ok(Step::Report) => return Ok(Ok(reading.0)),
                Ok(Step::Send(id, order)) => {
                    core.save_outbox().await?;
                    (id, *order)
                }
                Ok(Step::Sign) => {
                    match core.shortfall(&reading.0, action) {
                        Some(_) if is_guess => continue,
                        Some(refusal) => return Ok(Err(PaymentError::Short(refusal))),
                        None => has_signed.store(true, Relaxed),
                    }
                    self.begin(&reading, action.clone(), event, origin).await?
                }
            };
            match core.send(id, order, &reading).await {
                (_, Ok(reading)) => {
                    // This took the nonce of any others. If that is not learnt now, it is later.
                    core.settle_by(own, &reading).await.ok();
                    return Ok(Ok(reading.0));
                }
                (Outcome::Pending, Err(error)) => return Err(error),
                (_, Err(_)) => {}
            }
        }
    }

    /// Signs for the request, and returns once that is on disk.
    async fn begin(
        &self,
        reading: &Reading,
        action: Action,
        event: Event,
        origin: Origin,
    ) -> Result<(Digest, Order), WalletError> {
        let core = self.core;
        // Otherwise the ledger would take another device's equal payment for a repeat.
        let key = core.key.hedged(tollgate_runtime::random());
        let order = outbox::sign(core.uplink.network().id(), &key, reading, action, None);
        let id = Transaction::Account(order.clone()).digest();
        core.state.lock().outbox.put(Entry {
            order: Some(order.clone()),
            is_unreported: origin != Origin::KeepsId,
            ..Entry::new(id, self.request, core.latest_now(), event)
        });
        let give_up = |entry: &mut Entry| entry.outcome = Outcome::NotDone;
        core.save_outbox().await.inspect_err(|_| core.state.lock().outbox.change(id, give_up))?;
        Ok((id, order))
    }

    /// Says whether a request that has failed may take effect all the same.
    fn explain(&self, error: WalletError) -> PaymentError {
        let entry = self.core.state.lock().outbox.get(self.request).cloned();
        let order = entry.filter(|it| it.outcome != Outcome::NotDone).and_then(|it| it.order);
        let Some(order) = order else { return PaymentError::Unsent(error) };
        let end = self.core.uplink.start_of(order.unverified().valid_through.next());
        let until = end.map(|end| format!(" until about {}", end.utc())).unwrap_or_default();
        PaymentError::Unconfirmed(if error.is_refusal() {
            format!(
                "{error}; if the reason passes, it could still take effect{until}, unless another takes its place"
            )
        } else {
            format!(
                "{error}; it may still take effect{until}, and `tollgate wallet history` will say"
            )
        })
    }
}

impl Drop for Payment<'_> {
    fn drop(&mut self) {
        let state = &mut *self.core.state.lock();
        state.outbox.remove_waiter(self.request);
        let is_in_flight = |it: &Entry| it.outcome == Outcome::Pending && it.gift.is_none();
        if state.outbox.get(self.request).is_some_and(is_in_flight) {
            state.unread_payments += 1;
            self.core.wake_maintenance.notify_one();
        }
    }
}

impl Core {
    /// Returns once the outbox, as it is now, would survive a power cut.
    pub(crate) async fn save_outbox(&self) -> Result<(), WalletError> {
        let entries = self.state.lock().outbox.unsaved();
        if let Some(history) = self.history.clone().filter(|_| !entries.is_empty()) {
            // Appends may overlap or repeat each other, since each line has its version.
            let entries = entries.clone();
            on_disk(move || history.append(&entries)).await?;
        }
        self.state.lock().outbox.handle_saved(&entries);
        Ok(())
    }

    pub(crate) async fn settle(&self) -> Result<(), WalletError> {
        let signers = self.state.lock().outbox.abandoned_signers();
        for signer in signers {
            self.settle_by(signer, &self.read_account(signer).await?).await?;
        }
        self.save_outbox().await
    }

    async fn settle_by(&self, signer: AccountId, reading: &Reading) -> Result<(), WalletError> {
        let decided = self.state.lock().outbox.decided(signer, reading);
        for (id, order) in decided {
            if let (Outcome::Pending, Err(error)) = self.send(id, order, reading).await {
                return Err(error);
            }
        }
        Ok(())
    }

    async fn send(
        &self,
        id: Digest,
        order: Order,
        &(_, epoch): &Reading,
    ) -> (Outcome, Result<Reading, WalletError>) {
        let nonce = order.unverified().nonce;
        let is_own = order.signer::<AccountId>() == self.key.id();
        let answer = self.order(order).await;
        let state = &mut *self.state.lock();
        if is_own && let Ok((account, checkpoint)) = &answer {
            self.take_reading(state, account, *checkpoint, Some(nonce));
        }
        let outcome =
            state.outbox.handle_answer(id, answer.as_ref().err(), epoch, self.latest_now());
        let reading = answer.map(|(account, checkpoint)| (account, checkpoint.epoch));
        (outcome, reading.map_err(WalletError::from))
    }

    /// A transfer that is refused for want of credit could run after the next top-up, so none is signed.
    fn shortfall(&self, account: &AccountState, action: &Action) -> Option<Refusal> {
        let &Action::Transfer { amount, .. } = action else { return None };
        let needed = amount.saturating_add(self.uplink.network().params().transfer_fee());
        let available = account.balance;
        // Emptying an account may be free, and only the ledger knows whether it is.
        (needed > available && amount != available)
            .then_some(Refusal::InsufficientFunds { needed, available })
    }

    /// Either the machine's clock or the ledger's may be days out. So a payment is dated by the later of the two,
    /// and aged by [the earlier](Self::earliest_now), and is never taken for older than it is.
    fn latest_now(&self) -> Timestamp {
        clock::now().max(self.uplink.now().unwrap_or_default())
    }

    fn earliest_now(&self) -> Timestamp {
        self.uplink.now().map_or_else(clock::now, |ledgers| ledgers.min(clock::now()))
    }
}
