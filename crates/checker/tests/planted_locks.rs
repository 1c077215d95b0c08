//! A hash lock's life, with one bug planted in it at a time.

use tollgate_checker::{Breach, Entry, Recorder};
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::*;

const PREIMAGE: Preimage = Preimage([1; 32]);
const AMOUNT: Amount = Amount(1 << 30);
const LOCKED: Option<LockStatus> = Some(LockStatus::Locked);
const UNLOCKED: Option<LockStatus> = Some(LockStatus::Unlocked(PREIMAGE));
const REFUNDED: Option<LockStatus> = Some(LockStatus::Refunded);

fn breaches_with(amount: Amount, escrow: Amount, reads: &[Option<LockStatus>]) -> Vec<Breach> {
    breaches_if_refunded_by(&[], amount, escrow, reads)
}

/// A lock that expires with epoch 2 is read once in each epoch, and is shown with `amount`. Epoch 0 settles with `escrow`.
/// Key 2 sends it to key 3.
fn breaches_if_refunded_by(
    signers: &[u8],
    amount: Amount,
    escrow: Amount,
    reads: &[Option<LockStatus>],
) -> Vec<Breach> {
    let authority = Authority::default();
    let network = authority.network();
    let recorder = Recorder::in_memory_by(|| Timestamp(0));
    let key = SecretKey::from_seed([2; 32]);
    let terms = LockTerms {
        tag: Digest::ZERO,
        to: SecretKey::from_seed([3; 32]).id(),
        amount: AMOUNT,
        hash: PREIMAGE.hash(),
        expires: Epoch(2),
    };
    let action = Action::Swap(SwapAction::Lock(terms));
    let tx =
        Signed::new(network.id(), &key, AccountTx { nonce: 0, valid_through: Epoch(1), action });
    recorder.request(network, &Request::Submit(Transaction::Account(tx)));
    for &signer in signers {
        let action = Action::Swap(SwapAction::Refund(LockId::of(key.id(), terms.tag)));
        let refund = AccountTx { nonce: 1, valid_through: Epoch(1), action };
        let refund = Signed::new(network.id(), &SecretKey::from_seed([signer; 32]), refund);
        recorder.request(network, &Request::Submit(Transaction::Account(refund)));
    }
    let epoch_ms = network.params().epoch_ms;
    for (epoch, status) in (0..).map(Epoch).zip(reads) {
        let checkpoint = Checkpoint {
            height: epoch.0 + 1,
            time: Timestamp(epoch.0 * epoch_ms + epoch_ms / 2),
            epoch,
            epoch_ends: Timestamp(epoch.next().0 * epoch_ms),
            settled: epoch.previous(),
            outcomes: Digest::ZERO,
            version: Version::NEWEST,
            upgrade_at: None,
        };
        let read = SwapQuery::Locks(vec![LockId::of(key.id(), terms.tag)]);
        let read = Transaction::query(Query::Swap(read));
        let terms = LockTerms { amount, ..terms };
        let state = status.map(|status| LockState { from: key.id(), terms, status });
        let outcome = Outcome { transaction: read.digest(), result: TxResult::Locks(vec![state]) };
        let reply = Ok(Response::Proof(authority.prove(outcome, checkpoint)));
        recorder.reply(network, recorder.now(), &Request::Submit(read), &reply);
    }
    recorder.record(Entry::Summary(EpochSummary {
        epoch: Epoch(0),
        start_ms: Timestamp(0),
        end_ms: Timestamp(epoch_ms),
        previous: Digest::ZERO,
        payouts: Digest::ZERO,
        probes: Digest::ZERO,
        supply: Supply { escrow, staked: network.genesis().issued() - escrow, ..Supply::default() },
        version: Version::NEWEST,
    }));
    let violations = recorder.check(network).expect("it is in memory");
    // No epoch's rows are read here.
    violations.iter().map(|it| it.breach).filter(|breach| *breach != Breach::Unproven).collect()
}

fn breaches(reads: &[Option<LockStatus>]) -> Vec<Breach> {
    breaches_with(AMOUNT, AMOUNT, reads)
}

#[test]
fn a_lock_that_is_opened_at_any_time_or_refunded_after_its_expiry_breaks_nothing() {
    assert_eq!(breaches(&[None, LOCKED, UNLOCKED, UNLOCKED]), []);
    assert_eq!(breaches(&[LOCKED, LOCKED, LOCKED, LOCKED, UNLOCKED]), []);
    assert_eq!(breaches(&[LOCKED, LOCKED, LOCKED, REFUNDED]), []);
}

#[test]
fn a_lock_that_ends_early_twice_or_with_another_preimage_is_broken() {
    let forced = Some(LockStatus::Unlocked(Preimage([9; 32])));
    for reads in [
        &[LOCKED, LOCKED, REFUNDED][..],
        &[LOCKED, UNLOCKED, UNLOCKED, REFUNDED],
        &[UNLOCKED, LOCKED],
        &[LOCKED, forced],
        &[LOCKED, None],
    ] {
        assert_eq!(breaches(reads), [Breach::BrokenLock], "{reads:?}");
    }
    assert_eq!(breaches_with(Amount(1 << 20), AMOUNT, &[LOCKED]), [Breach::BrokenLock]);
}

#[test]
fn locked_credit_that_the_supply_does_not_keep_in_escrow_is_unconserved() {
    let escrow = AMOUNT - Amount(1);
    assert_eq!(breaches_with(AMOUNT, escrow, &[LOCKED, LOCKED]), [Breach::Unconserved]);
}

#[test]
fn only_its_recipients_signature_excuses_a_locks_early_refund() {
    let early = |signers| breaches_if_refunded_by(signers, AMOUNT, AMOUNT, &[LOCKED, REFUNDED]);
    assert_eq!(early(&[3]), []);
    assert_eq!(early(&[2, 4]), [Breach::BrokenLock]);
}
