//! Carries out what the [outbox](crate::outbox) decides: it reads the account, saves, and only then sends.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tollgate_platform::clock;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{
    AccountId, AccountState, Action, Amount, Checkpoint, Digest, Refusal, Timestamp, Transaction,
};
use tollgate_uplink::CallError;

use crate::call::{account_in, read_account};
use crate::driver::Driver;
use crate::error::{PaymentError, WalletError};
use crate::gift::Gift;
use crate::machine;
use crate::names::Naming;
use crate::outbox::list::{Run, Transfer};
use crate::outbox::{
    self, Confirmation, Entry, Event, Order, Origin, Outcome, Reading, RequestId, Step,
};
use crate::retry::retry;
use crate::store::on_disk;
use crate::wallet::Wallet;

/// A request that someone is waiting for. Whatever it is asked to do is done at most once under its id.
pub struct Payment<'a> {
    driver: &'a Arc<Driver>,
    request: RequestId,
    is_only_waiter: bool,
}

/// A request has been carried out.
#[derive(Clone, Debug)]
pub struct Paid {
    /// The wallet's account afterwards.
    pub account: AccountState,
    /// Whether an earlier call had signed for it, and no restart had undone that.
    pub is_repeat: bool,
}

impl Wallet {
    /// Begins a request, or takes it up again.
    pub fn payment(&self, request: RequestId) -> Payment<'_> {
        let is_only_waiter = self.driver.outbox.lock().add_waiter(request);
        Payment { driver: &self.driver, request, is_only_waiter }
    }

    /// Moves a gift into the account, in one request with a newcomer's first [expected](Self::expect) notes, and
    /// returns what arrived. Taking the same one again does nothing, and returns zero. If the ledger does not
    /// answer, the wallet goes on trying by itself. A [new key](Self::assume_new_key) is taken to have no copy yet.
    pub async fn redeem(&self, gift: Gift) -> Result<Amount, WalletError> {
        let payment = self.payment(RequestId::of_gift(gift.account()));
        let arrived = payment.take(gift, self.driver.is_new_key.load(Relaxed)).await?;
        payment.acknowledge().await.ok();
        Ok(arrived)
    }

    /// Whether this wallet has been asked to [redeem](Self::redeem) a gift before, whatever came of it.
    pub fn knows(&self, gift: Gift) -> bool {
        self.driver.outbox.lock().get(RequestId::of_gift(gift.account())).is_some()
    }

    /// Whether this wallet has taken a gift, and its user has been told so.
    pub fn has_redeemed(&self, gift: Gift) -> bool {
        let outbox = self.driver.outbox.lock();
        let entry = outbox.get(RequestId::of_gift(gift.account()));
        entry.is_some_and(|entry| entry.outcome == Outcome::Done && !entry.is_unreported)
    }

    /// Gives the requests for a list's lines. They are those of the run numbered `begun`, or of one that was cut
    /// short, or else new. Other lines that were paid in the last day, or at a time that the history does not have, are
    /// refused unless they are wanted `again`.
    pub async fn plan_list(
        &self,
        lines: &[Transfer],
        again: bool,
        begun: Option<u32>,
    ) -> Result<Run, PaymentError> {
        let driver = &self.driver;
        // Any reading tells the uplink the ledger's time.
        retry(|| driver.read_account(driver.keys.id())).await?;
        retry(|| driver.settle()).await?;
        let run = driver.outbox.lock().handle_list(lines, again, begun, driver.earliest_now());
        driver.save_outbox().await?;
        let mut run = run?;
        run.repeats = retry(|| driver.paid_elsewhere(&run.unsigned)).await?;
        run.check_repeats(again)?;
        if !run.may_repeat(again) {
            driver.check_history()?;
        }
        Ok(run)
    }

    /// Lets a run repeat what other devices have paid. Nothing else may be left that could refuse it.
    pub async fn begin_list(&self, run: &Run) -> Result<(), WalletError> {
        for line in &run.repeats {
            retry(|| self.driver.skip_used_serials(line.to, line.amount)).await?;
            let mut outbox = self.driver.outbox.lock();
            for serial in outbox.unseen_serials(line.to, line.amount) {
                outbox.handle_used_serial(line.to, line.amount, serial, false);
            }
        }
        Ok(())
    }

    /// Learns what became of the transactions that nobody waits for, without making any run.
    pub async fn settle(&self) -> Result<(), WalletError> {
        self.driver.settle().await?;
        self.driver.settle_gifts().await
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
        self.transfer(to, amount, Event::Sent { amount, to }, origin).await
    }

    pub(crate) async fn transfer(
        &self,
        to: AccountId,
        amount: Amount,
        event: Event,
        origin: Origin,
    ) -> Result<Paid, PaymentError> {
        self.pay(Action::Transfer { to, amount }, event, origin).await
    }

    /// Stakes, votes, or does anything else that is no payment.
    pub async fn act(&self, action: Action) -> Result<AccountState, PaymentError> {
        Ok(self.pay(action, Event::Other, Origin::KeepsId).await?.account)
    }

    /// Like [`Wallet::redeem`], for [the gift's own request](RequestId::of_gift). It goes on returning what
    /// arrived until that is [acknowledged](Self::acknowledge).
    pub async fn redeem(&self, gift: Gift) -> Result<Amount, WalletError> {
        self.take(gift, false).await
    }

    async fn take(&self, gift: Gift, is_only_copy: bool) -> Result<Amount, WalletError> {
        let arrived = self.driver.redeem(gift, is_only_copy).await?;
        Ok(if self.is_only_waiter { arrived } else { Amount::ZERO })
    }

    /// Records that the user has been told of it, after which an equal request means another payment.
    pub async fn acknowledge(&self) -> Result<(), WalletError> {
        let entry = self.driver.outbox.lock().get(self.request).cloned();
        let Some(Entry { id, is_unreported: true, .. }) = entry else { return Ok(()) };
        let set = |to| self.driver.outbox.lock().change(id, |entry| entry.is_unreported = to);
        set(false);
        self.driver.save_outbox().await.inspect_err(|_| set(true))
    }

    pub(crate) async fn pay(
        &self,
        action: Action,
        event: Event,
        origin: Origin,
    ) -> Result<Paid, PaymentError> {
        let driver = self.driver;
        let has_signed = AtomicBool::new(false);
        let attempt = async || {
            let outcome = self.attempt(&action, event, origin, &has_signed).await;
            if let (Ok(Err(PaymentError::Short(_))), Some((_, amount))) =
                (&outcome, action.transfer())
                && driver.release(amount).await?
            {
                return self.attempt(&action, event, origin, &has_signed).await;
            }
            outcome
        };
        let outcome = retry(attempt).await;
        let outcome = outcome.unwrap_or_else(|error| Err(self.explain(error, event, origin)));
        // One that is about to be acknowledged is saved with that.
        if (outcome.is_err() || origin == Origin::KeepsId)
            && let Err(error) = driver.save_outbox().await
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
        let Self { driver, request, .. } = *self;
        let own = driver.keys.id();
        let _turn = driver.nonce_lock.lock().await;
        let mut guess = driver.machine.lock().recent_reading(Instant::now());
        let mut is_behind = false;
        loop {
            let is_guess = guess.is_some();
            let reading = match guess.take() {
                Some(guess) => guess,
                None => driver.read_account(own).await?,
            };
            driver.follow_losses();
            driver.settle_by(own, &reading).await?;
            let now = driver.earliest_now();
            let step = driver.outbox.lock().handle_request(request, action, event, origin, now);
            let (id, order) = match step {
                Err(error) => return Ok(Err(error)),
                Ok(Step::Report) => return Ok(Ok(reading.0)),
                Ok(Step::Send(id, order)) => {
                    if driver.outbox.lock().get(request).is_some_and(|entry| entry.is_lost) {
                        has_signed.store(true, Relaxed);
                    }
                    driver.save_outbox().await?;
                    (id, *order)
                }
                Ok(Step::Sign) => {
                    let (action, serial) =
                        match driver.name(request, action, event, origin, is_behind).await? {
                            Naming::Sign { action, serial } => (action, serial),
                            Naming::Refuse(error) => return Ok(Err(error)),
                            Naming::Paid => {
                                has_signed.store(false, Relaxed);
                                return Ok(Ok(driver.read_account(own).await?.0));
                            }
                        };
                    if origin == Origin::KeepsId
                        && event != Event::Other
                        && request.may_be_old()
                        && let Err(error) = driver.check_history()
                    {
                        return Ok(Err(error));
                    }
                    match driver.shortfall(&reading.0, &action) {
                        Some(_) if is_guess => continue,
                        Some(refusal) => return Ok(Err(PaymentError::Short(refusal))),
                        None => {}
                    }
                    has_signed.store(true, Relaxed);
                    self.begin(&reading, action, serial, event, origin).await?
                }
            };
            match driver.send(id, order, &reading).await {
                (_, Ok(reading)) => {
                    // This took the nonce of any others. If that is not learnt now, it is later.
                    driver.settle_by(own, &reading).await.ok();
                    return Ok(Ok(reading.0));
                }
                (
                    Outcome::Pending,
                    Err(WalletError::Ledger(CallError::Refused(
                        short @ Refusal::InsufficientFunds { .. },
                    ))),
                ) => {
                    // That refusal has used up the nonce.
                    driver.settle_by(own, &driver.read_account(own).await?).await?;
                    if driver.outbox.lock().pending().any(|entry| entry.id == id) {
                        return Err(CallError::Refused(short).into());
                    }
                    if driver
                        .outbox
                        .lock()
                        .get(request)
                        .is_none_or(|it| it.outcome != Outcome::Done)
                    {
                        return Ok(Err(PaymentError::Short(short)));
                    }
                }
                (Outcome::Pending, Err(error)) => return Err(error),
                (_, Err(error)) => is_behind = error.refusal() == Some(Refusal::NameUsed),
            }
        }
    }

    /// Signs for the request, and returns once that is on disk.
    async fn begin(
        &self,
        reading: &Reading,
        action: Action,
        serial: Option<u32>,
        event: Event,
        origin: Origin,
    ) -> Result<(Digest, Order), WalletError> {
        let driver = self.driver;
        // Otherwise the ledger would take another device's equal payment for a repeat.
        let key = driver.keys.account.hedged(tollgate_runtime::random());
        let order = outbox::sign(driver.ways.anonymous.network().id(), &key, reading, action);
        let id = Transaction::Account(order.clone()).digest();
        driver.outbox.lock().put(Entry {
            order: Some(order.clone()),
            serial,
            is_unreported: origin != Origin::KeepsId,
            list_end: if let Origin::List(last) = origin { Some(last) } else { None },
            ..Entry::new(id, self.request, driver.latest_now(), event)
        });
        let give_up = |entry: &mut Entry| entry.outcome = Outcome::NotDone;
        driver.save_outbox().await.inspect_err(|_| driver.outbox.lock().change(id, give_up))?;
        Ok((id, order))
    }

    /// Says whether a request that has failed may take effect all the same.
    fn explain(&self, error: WalletError, event: Event, origin: Origin) -> PaymentError {
        let entry = self.driver.outbox.lock().get(self.request).cloned();
        let order = entry.filter(|it| it.outcome != Outcome::NotDone).and_then(|it| it.order);
        let Some(order) = order else {
            if origin == Origin::KeepsId || self.driver.outbox.lock().unreported(event).is_empty() {
                return PaymentError::Unsent(error);
            }
            return PaymentError::Unconfirmed(format!(
                "{error}; an earlier command began the same payment, and `tollgate wallet history` will say how it ended"
            ));
        };
        let end = self.driver.ways.anonymous.start_of(order.unverified().valid_through.next());
        let until = end.map(|end| format!(" until about {}", end.utc())).unwrap_or_default();
        PaymentError::Unconfirmed(if error.refusal().is_some() {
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
        let is_in_flight = {
            let mut outbox = self.driver.outbox.lock();
            outbox.remove_waiter(self.request);
            outbox
                .get(self.request)
                .is_some_and(|it| it.outcome == Outcome::Pending && it.gift.is_none())
        };
        if is_in_flight {
            self.driver.handle(machine::Event::AccountInDoubt);
            self.driver.has_leftovers.notify_one();
        }
    }
}

impl Driver {
    /// Returns once the outbox, as it is now, would survive a power cut.
    pub(crate) async fn save_outbox(&self) -> Result<(), WalletError> {
        let entries = self.outbox.lock().unsaved();
        if let Some(history) = self.history.clone().filter(|_| !entries.is_empty()) {
            self.store.changed.notify_one();
            // Appends may overlap or repeat each other, since each line has its version.
            let entries = entries.clone();
            on_disk(move || history.append(&entries)).await?;
        }
        self.outbox.lock().handle_saved(&entries);
        Ok(())
    }

    /// Has whatever a restart has undone looked into again.
    pub(crate) fn follow_losses(&self) {
        if self.outbox.lock().follow(self.ways.anonymous.network()) {
            self.has_leftovers.notify_one();
        }
    }

    pub(crate) async fn settle(self: &Arc<Self>) -> Result<(), WalletError> {
        self.follow_losses();
        let signers = self.outbox.lock().abandoned_signers();
        for signer in signers {
            self.settle_by(signer, &self.read_account(signer).await?).await?;
        }
        self.save_outbox().await
    }

    async fn settle_by(
        self: &Arc<Self>,
        signer: AccountId,
        reading: &Reading,
    ) -> Result<(), WalletError> {
        let decided = self.outbox.lock().decided(signer, reading);
        for (id, order) in decided {
            if let (Outcome::Pending, Err(error)) = self.send(id, order, reading).await {
                return Err(error);
            }
        }
        Ok(())
    }

    async fn send(
        self: &Arc<Self>,
        id: Digest,
        order: Order,
        reading: &Reading,
    ) -> (Outcome, Result<Reading, WalletError>) {
        let awaited = Confirmation::awaited(self.ways.anonymous.network());
        let is_over = outbox::is_remembered(&order) && reading.1 > order.unverified().valid_through;
        let mut answer = self.order(order).await;
        // Validators turn away what comes from an account that they have forgotten, and certify nothing.
        if is_over
            && matches!(answer, Err(CallError::Unanswered(RpcError::NotAdmitted(_))))
            && self.have_executed(&[id]).await.is_ok_and(|has_run| has_run == [false])
        {
            answer = Err(Refusal::TxExpired.into());
        }
        let confirmation = answer.as_ref().map(|(_, block)| awaited.by(block));
        let now = self.latest_now();
        let outcome = self.outbox.lock().handle_answer(id, confirmation, reading, now);
        let reading = answer.map(|(account, checkpoint)| (account, checkpoint.epoch));
        (outcome, reading.map_err(WalletError::from))
    }

    /// Returns the signer's account afterwards.
    pub(crate) async fn order(
        self: &Arc<Self>,
        order: Order,
    ) -> Result<(AccountState, Checkpoint), CallError> {
        let own = self.keys.id();
        let signer = order.signer();
        let named = match order.unverified().action.transfer() {
            Some((to, _)) if to == own => own,
            _ => signer,
        };
        let answer = self.uplink_of(named).submit(Transaction::Account(order)).await?;
        Ok(self.take_reading(signer, account_in(answer)?))
    }

    pub(crate) async fn read_account(
        self: &Arc<Self>,
        id: AccountId,
    ) -> Result<Reading, WalletError> {
        let (account, checkpoint) =
            self.take_reading(id, read_account(self.uplink_of(id), id).await?);
        Ok((account, checkpoint.epoch))
    }

    fn take_reading(
        self: &Arc<Self>,
        id: AccountId,
        reading: (AccountState, Checkpoint),
    ) -> (AccountState, Checkpoint) {
        if id == self.keys.id() {
            self.handle(machine::Event::Account(reading.0.clone(), reading.1));
        }
        reading
    }

    /// Sees through the gifts that nobody waits for, and learns what became of such payments.
    pub(crate) async fn finish_leftovers(self: &Arc<Self>) {
        const GIFT_PAUSE: Duration = Duration::from_secs(4);
        const PAYMENT_PAUSE: Duration = Duration::from_secs(10);
        loop {
            self.follow_losses();
            self.finish_gifts().await;
            if let Err(error) = self.settle().await {
                tracing::debug!("a payment is still in doubt: {error}");
            }
            let has_gift = || self.outbox.lock().pending().any(|entry| entry.gift.is_some());
            if self.outbox.lock().pending().next().is_none() {
                self.has_leftovers.notified().await;
            }
            let pause = if has_gift() { GIFT_PAUSE } else { PAYMENT_PAUSE };
            sleep(pause.mul_f32(tollgate_runtime::random_range(0.5..1.0))).await;
        }
    }

    /// A transfer that is refused for want of credit could run after the next top-up, so none is signed.
    fn shortfall(&self, account: &AccountState, action: &Action) -> Option<Refusal> {
        let (_, amount) = action.transfer()?;
        let needed = amount.saturating_add(self.ways.anonymous.network().params().transfer_fee());
        let available = account.balance;
        // Emptying an account may be free, and only the ledger knows whether it is.
        (needed > available && amount != available)
            .then_some(Refusal::InsufficientFunds { needed, available })
    }

    /// Either the machine's clock or the ledger's may be days out. So a payment is dated by the later of the two,
    /// and aged by [the earlier](Self::earliest_now), and is never taken for older than it is.
    fn latest_now(&self) -> Timestamp {
        clock::now().max(self.ways.anonymous.now().unwrap_or_default())
    }

    pub(crate) fn earliest_now(&self) -> Timestamp {
        self.ways.anonymous.now().map_or_else(clock::now, |ledgers| ledgers.min(clock::now()))
    }
}
