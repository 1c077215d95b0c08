//! A purse's life, with one bug planted in it at a time.

use std::cell::Cell;

use tollgate_checker::{Breach, Recorder};
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::*;

const MIB: u64 = 1 << 20;

thread_local! {
    static NOW: Cell<Timestamp> = const { Cell::new(Timestamp(0)) };
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    None,
    LosesRenewalsAnswer,
    KeepsChange,
    RefundsTwice,
    CountsNoteTwice,
    RenewsTwice,
    ChargesAndDoesNotRenew,
    TakesReclaimedNote,
    TakesRetiredNote,
}

struct World {
    authority: Authority,
    recorder: Recorder,
    purse: SecretKey,
    height: u64,
}

impl World {
    fn send(&mut self, transaction: Transaction, result: Option<TxResult>) {
        self.height += 1;
        NOW.set(Timestamp(1000 * self.height));
        let checkpoint = Checkpoint {
            height: self.height,
            time: Timestamp(1000 * self.height),
            epoch: Epoch(0),
            epoch_ends: Timestamp(60_000),
            settled: None,
            outcomes: Digest::ZERO,
            version: Version::SECOND,
            upgrade_at: None,
        };
        let digest = transaction.digest();
        let request = Request::Submit(transaction);
        let network = self.authority.network();
        self.recorder.request(network, &request);
        if let Some(result) = result {
            let proof = self.authority.prove(Outcome { transaction: digest, result }, checkpoint);
            self.recorder.reply(
                network,
                self.recorder.now(),
                &request,
                &Ok(Response::Proof(proof)),
            );
        }
    }

    fn pay(&self, notes: &[(Note, SecretKey)], purchase: Purchase) -> (Transaction, SecretKey) {
        let id = self.authority.network().id();
        let pay = Pay::new(id, self.purse.id(), Epoch(1), self.height, notes, purchase);
        pay.sign(id, &self.purse)
    }

    fn note(&self, seed: u8) -> [(Note, SecretKey); 1] {
        let key = SecretKey::from_seed([seed; 32]);
        [(self.authority.note(&key, Denomination::LARGEST), key)]
    }
}

/// A note of 256 MiB opens a channel of 10, which is renewed by 4, pays 3 and closes.
fn breaches(bug: Bug) -> Vec<Breach> {
    let authority = Authority::default();
    let id = authority.network().id();
    let params = authority.network().params().clone();
    let purse = SecretKey::from_seed([1; 32]);
    let mut world =
        World { authority, recorder: Recorder::in_memory_by(|| NOW.get()), purse, height: 0 };
    let relay = SecretKey::from_seed([2; 32]);
    let [first, reclaimed, old] = [3, 4, 5].map(|seed| world.note(seed));

    let (opening, key) =
        world.pay(&first, Purchase::Channel { relay: relay.id(), deposit: ByteCount(10 * MIB) });
    let with_deposit = |mib| {
        let terms = ChannelTerms {
            id: key.id(),
            relay: relay.id(),
            deposit: ByteCount(mib * MIB),
            expires: Epoch(9),
        };
        Some(TxResult::Channels(vec![Some(ChannelState {
            terms,
            saved: ByteCount::ZERO,
            closed: false,
        })]))
    };
    world.send(opening.clone(), with_deposit(10));
    let (renewal, _) =
        world.pay(&first, Purchase::Renewal { channel: key.id(), amount: ByteCount(4 * MIB) });
    match bug {
        Bug::LosesRenewalsAnswer => world.send(renewal, None),
        Bug::RenewsTwice => world.send(renewal, with_deposit(18)),
        Bug::ChargesAndDoesNotRenew => world.send(renewal, with_deposit(10)),
        _ => world.send(renewal, with_deposit(14)),
    }
    world.send(opening, with_deposit(14));

    let receipt = *Receipt::sign(id, &key, ByteCount(3 * MIB));
    world.recorder.signed(key.id(), receipt.total);
    let claims = Signed::new(id, &relay, Claims { receipts: vec![receipt], close: vec![key.id()] });
    let saved = TxResult::Saved { epoch: Epoch(0), refused: Vec::new(), total: receipt.total };
    world.send(Transaction::Claims(claims), Some(saved));
    let again = if bug == Bug::CountsNoteTwice { 256 } else { 0 };
    let unspent = Amount((242 + again) * MIB) - params.open_fee - params.renewal_fee();
    let refunds = match bug {
        Bug::KeepsChange => 0,
        Bug::RefundsTwice => 2,
        _ => 1,
    };
    let state = PurseState { balance: unspent + Amount(refunds * 11 * MIB), ..Default::default() };
    let read = Transaction::query(Query::Purses(vec![world.purse.id()]));
    world.send(read, Some(TxResult::Purses(vec![state])));

    world.purse = SecretKey::from_seed([6; 32]);
    let reclaim =
        Reclaim::new(id, relay.id(), &[(reclaimed[0].0.era.into(), reclaimed[0].1.clone())]);
    let is_done = Some(TxResult::Accounts(vec![AccountState::default()]));
    for (notes, taken_by) in [(reclaimed, Bug::TakesReclaimedNote), (old, Bug::TakesRetiredNote)] {
        world.send(Transaction::Reclaim(reclaim.clone()), is_done.clone());
        let (payment, pass) = world.pay(&notes, Purchase::Pass);
        let result = if bug == taken_by {
            TxResult::Pass(pass.public())
        } else {
            TxResult::Refused(Refusal::SpentNote)
        };
        world.send(payment, Some(result));
        world.authority.begin_era(Boundary { height: world.height, ..Boundary::ORIGIN });
    }

    let violations = world.recorder.check(world.authority.network()).expect("it is in memory");
    // No epoch settles here.
    violations.iter().map(|it| it.breach).filter(|breach| *breach != Breach::Unproven).collect()
}

#[test]
fn a_correct_purse_breaks_nothing_even_if_an_answer_is_lost() {
    assert_eq!([Bug::None, Bug::LosesRenewalsAnswer].map(breaches), [[], []]);
}

#[test]
fn credit_that_a_purse_gains_or_loses_and_a_dead_note_that_is_taken_are_unconserved() {
    use Bug::*;
    for bug in [
        KeepsChange,
        RefundsTwice,
        CountsNoteTwice,
        ChargesAndDoesNotRenew,
        TakesReclaimedNote,
        TakesRetiredNote,
    ] {
        assert_eq!(breaches(bug), [Breach::Unconserved], "{bug:?}");
    }
}

#[test]
fn a_renewal_that_counts_twice_is_an_overdraft() {
    assert_eq!(breaches(Bug::RenewsTwice), [Breach::Overdraft]);
}
