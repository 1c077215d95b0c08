//! The archive. Version 3 has none, so it says what every answer should be.

use proptest::prelude::*;
use proptest::sample::Index;
use tollgate_ledger::{IDLE_EPOCHS, Ledger};
use tollgate_protocol::*;

use crate::world::*;

/// By then two sweeps have passed, and a snapshot has flushed the second's run.
const UNTIL_ON_DISK: u64 = 2 * IDLE_EPOCHS + 2;
const OWNERS: u32 = 5;
const NAMES: u8 = 3;

#[derive(Clone, Debug)]
enum Step {
    Transfer { from: u32, to: u32, amount: u64, name: Option<u8> },
    Empty { from: u32, to: u32 },
    Memo { by: u32, gift: Option<u32> },
    Open { purse: u32 },
    Renew { purse: u32, channel: Index },
    Close(Index),
    Gifts { giver: u32, serial: u8, to: Option<u32> },
    Reclaim { to: u32 },
    Replay(Index),
    Skip(u64),
}

fn step() -> impl Strategy<Value = Step> {
    let owner = || 0..OWNERS;
    let amount = prop_oneof![1..70_000u64, Just(1 << 30)];
    let name = prop::option::of(0..NAMES);
    prop_oneof![
        4 => (owner(), owner(), amount, name)
            .prop_map(|(from, to, amount, name)| Step::Transfer { from, to, amount, name }),
        1 => (1..OWNERS, owner()).prop_map(|(from, to)| Step::Empty { from, to }),
        2 => (owner(), prop::option::of(1..OWNERS)).prop_map(|(by, gift)| Step::Memo { by, gift }),
        3 => owner().prop_map(|purse| Step::Open { purse }),
        1 => (owner(), any::<Index>()).prop_map(|(purse, channel)| Step::Renew { purse, channel }),
        2 => any::<Index>().prop_map(Step::Close),
        3 => (owner(), 0..NAMES, prop::option::of(owner()))
            .prop_map(|(giver, serial, to)| Step::Gifts { giver, serial, to }),
        1 => owner().prop_map(|to| Step::Reclaim { to }),
        2 => any::<Index>().prop_map(Step::Replay),
        5 => (1..=UNTIL_ON_DISK).prop_map(Step::Skip),
    ]
}

struct Trial {
    world: World,
    channels: Vec<ChannelId>,
    sent: Vec<Transaction>,
}

impl Trial {
    fn new(version: Version) -> Self {
        let world = World::founded_at(version, params());
        let mut trial = Self { world, channels: Vec::new(), sent: Vec::new() };
        trial.take(&Step::Open { purse: 3 });
        trial
    }

    fn take(&mut self, step: &Step) -> Option<TxResult> {
        let world = &mut self.world;
        let transaction = match *step {
            Step::Transfer { from, to, amount, name } => {
                world.order(&user(from), transfer(to, Amount(amount), name))
            }
            Step::Empty { from, to } => {
                world.order(&user(from), transfer(to, world.balance(&user(from)), None))
            }
            Step::Memo { by, gift } => {
                let consent = Consent { to: user(by).id() };
                let gift =
                    gift.map(|giver| (user(giver).id(), user(giver).sign(world.id(), &consent)));
                let memo = Some(Memo(std::array::from_fn(|place| (place + self.sent.len()) as u8)));
                let asked = Withdrawal { era: world.ledger.era(), notes: Vec::new(), memo, gift };
                world.order(&user(by), Action::Withdraw(asked))
            }
            Step::Open { purse } => {
                let note = [world.note(size(3))];
                let deposit = (size(3).value() - params().open_fee).buys();
                let purchase = Purchase::Channel { relay: relay(0).id(), deposit };
                let (payment, key) = world.pay(&user(purse), &note, purchase);
                self.channels.push(key.id());
                payment
            }
            Step::Renew { purse, channel } => {
                let purchase = Purchase::Renewal {
                    channel: *channel.get(&self.channels),
                    amount: ByteCount(9),
                };
                world.pay(&user(purse), &[], purchase).0
            }
            Step::Close(channel) => {
                world.claims(&relay(0), Vec::new(), &[*channel.get(&self.channels)])
            }
            Step::Gifts { giver, serial, to } => {
                let terms = GiftTerms { amount: Amount(100), last_epoch: None, is_stake: false };
                let consent = Consent { to: user(giver).id() };
                let key = |to| (user(to).public(), user(to).sign(world.id(), &consent));
                let batch = to.map(|to| GiftBatch { terms, keys: vec![key(to)] });
                let tx = GiftTx { valid_through: world.epoch(), serial: name(serial), batch };
                Transaction::Gifts(Signed::new(world.id(), &user(giver), tx))
            }
            Step::Reclaim { to } => {
                let note = [world.note(size(3))];
                world.begin_era();
                world.reclaim(&user(to), &note)
            }
            Step::Replay(which) => which.get(&self.sent).clone(),
            Step::Skip(epochs) => {
                world.skip(epochs);
                return None;
            }
        };
        self.sent.push(transaction.clone());
        Some(world.submit(transaction))
    }

    fn read_all(&mut self) -> Vec<TxResult> {
        let ids = Vec::from_iter((0..OWNERS).map(|owner| user(owner).id()));
        let each = |id_of: fn(AccountId, Digest) -> Digest| {
            ids.iter()
                .flat_map(|&id| (0..NAMES).map(move |number| id_of(id, name(number))))
                .collect()
        };
        let queries = [
            Query::Executed(each(AccountTx::name_id)),
            Query::Gifts(each(GiftTx::batch_id)),
            Query::Accounts(ids.clone()),
            Query::Purses(ids),
        ];
        let outcomes = self.world.block(queries.map(Transaction::query).into()).outcomes;
        outcomes.into_iter().map(|outcome| outcome.result).collect()
    }
}

fn name(number: u8) -> Digest {
    Digest([number; 32])
}

fn transfer(to: u32, amount: Amount, number: Option<u8>) -> Action {
    let to = user(to).id();
    match number {
        Some(number) => Action::NamedTransfer { to, amount, name: name(number) },
        None => Action::Transfer { to, amount },
    }
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 64, ..ProptestConfig::with_cases(24) })]

    #[test]
    fn no_answer_shows_what_is_archived(steps in prop::collection::vec(step(), 1..40)) {
        let [mut plain, mut archiving] = [Version::THIRD, Version::FOURTH].map(Trial::new);
        for step in &steps {
            prop_assert_eq!(archiving.take(step), plain.take(step));
            let [found, expected] = [&mut archiving, &mut plain].map(Trial::read_all);
            prop_assert_eq!(found, expected);
            let world = &mut archiving.world;
            let [flushing, whole] = world.snapshot_digests();
            prop_assert_eq!(flushing, whole);
            let bytes = bytes_of(&world.ledger);
            world.twin = Some(Ledger::restore(world.authority.network(), &bytes[..]).unwrap().0);
        }
    }
}

#[test]
fn accounts_names_and_closed_batches_leave_the_memory_and_only_a_change_brings_an_account_back() {
    let mut trial = Trial::new(Version::FOURTH);
    for step in [
        Step::Transfer { from: 0, to: 4, amount: 1 << 30, name: Some(0) },
        Step::Memo { by: 4, gift: None },
        Step::Gifts { giver: 0, serial: 0, to: Some(1) },
        Step::Gifts { giver: 0, serial: 0, to: None },
    ] {
        trial.take(&step);
    }
    let named = trial.sent[1].clone();
    let reads = [
        Query::Accounts(vec![user(4).id()]),
        Query::Executed(vec![named.digest()]),
        Query::Gifts(vec![GiftTx::batch_id(user(0).id(), name(0))]),
    ]
    .map(Transaction::query);
    let world = &mut trial.world;
    let answers = reads.clone().map(|read| world.submit(read));

    // Each run is rewritten several times meanwhile.
    for _ in 0..6 {
        world.skip(UNTIL_ON_DISK);
        assert_eq!(reads.clone().map(|read| world.submit(read)), answers);
        assert!(matches!(world.submit(named.clone()), TxResult::Accounts(_)));
        assert_eq!(world.submit(trial.sent[2].clone()), TxResult::Refused(Refusal::TxExpired));
        assert!(reads.iter().all(|read| world.would_read(read)));
    }
    // Only those who have a bond are left, and the files do not pile up.
    assert_eq!(world.ledger.record_counts().accounts, (RELAYS + PROBERS) as usize);
    assert!(world.ledger.snapshot().flush_nullifiers().runs.len() <= 4);

    let again = world.act(&user(0), transfer(1, Amount(5), Some(0)));
    assert_eq!(again, TxResult::Refused(Refusal::NameUsed));
    world.act(&user(4), transfer(1, Amount(5), None));
    assert!(!world.would_read(&reads[0]));
    assert_eq!(world.balance(&user(4)), Amount((1 << 30) - 5) - params().transfer_fee());
}

#[test]
fn an_archived_purse_gets_its_change_and_not_the_channels_of_whoever_takes_its_number() {
    let mut world = World::new();
    let (channel, terms) = world.open();
    world.skip(UNTIL_ON_DISK);
    assert!(world.would_read(&Transaction::query(Query::Purses(vec![purse(0).id()]))));
    world.submit(world.claims(&relay(0), Vec::new(), &[channel.id()]));
    let purchase = Purchase::Channel { relay: relay(0).id(), deposit: ByteCount(1 << 20) };
    let (payment, other) = world.pay(&user(1), &[], purchase);
    world.submit(payment);

    let read = Transaction::query(Query::Purses(vec![purse(0).id()]));
    let expected = PurseState {
        balance: terms.deposit.price(),
        escrow: Amount::ZERO,
        channels: 0,
        memo: None,
    };
    assert_eq!(world.submit(read), TxResult::Purses(vec![expected]));
    let renewal = Purchase::Renewal { channel: other.id(), amount: ByteCount(1) };
    assert_eq!(world.buy(&purse(0), &[], renewal), TxResult::Refused(Refusal::UnknownChannel));
}

#[test]
fn more_records_than_a_block_sweeps_or_rewrites_all_keep_their_values() {
    const ACCOUNTS: u32 = 9_000;
    let mut world = World::new();
    let owners = Vec::from_iter((0..ACCOUNTS).map(|number| key("owner", number)));
    let memo = |number: u32| Some(Memo([number as u8; 64]));
    let order = |world: &World, by: &SecretKey, nonce: u32, action| {
        let tx = AccountTx { nonce: nonce.into(), valid_through: Epoch(1), action };
        Transaction::Account(Signed::new(world.id(), by, tx))
    };
    let funder = user(0);
    let mut transactions = Vec::new();
    for (number, owner) in (0..).zip(&owners) {
        let amount = Amount(65_536 + u64::from(number));
        transactions.push(order(
            &world,
            &funder,
            number,
            Action::Transfer { to: owner.id(), amount },
        ));
        // Values of three parts lie across the ends of the blocks' shares.
        if number % 10 != 0 {
            let asked = Withdrawal {
                memo: memo(number),
                ..Withdrawal::new(EraNumber::GENESIS, Vec::new())
            };
            transactions.push(order(&world, owner, 0, Action::Withdraw(asked)));
        }
    }
    world.block(transactions);
    let ids = Vec::from_iter(owners.iter().map(SecretKey::id::<AccountId>));
    let read = |ids: &[AccountId]| Transaction::query(Query::Accounts(ids.to_vec()));
    let reads = Vec::from_iter(ids.chunks(Transaction::MAX_ITEMS).map(read));
    let expected = world.block(reads.clone()).outcomes;

    // They are archived in epoch 12, and rewritten in epoch 36.
    world.skip(36);
    assert!(world.ledger.record_counts().accounts < 20);
    for _ in 0..8 {
        assert!(world.block(reads.clone()).outcomes == expected);
    }
    assert_eq!(world.ledger.snapshot().flush_nullifiers().runs.len(), 2);
}
