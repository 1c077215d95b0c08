//! Held pay from version 4, with one bug planted in it at a time.

use tollgate_checker::{Breach, Entry, Recorder};
use tollgate_protocol::merkle::Tree;
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::testing::{self, Authority};
use tollgate_protocol::*;

const RELAY: RelayId = RelayId([1; 32]);
const HELD: ByteCount = ByteCount(900);

/// What the ledger shows in the epoch after it held an unscored relay's pay. By default, that of a leaver.
#[derive(Clone, Copy)]
struct Next {
    version: Version,
    has_unbonded: bool,
    is_on_roster: bool,
    row: Option<Payout>,
    held: ByteCount,
}

const LEFT: Next = Next {
    version: Version::FOURTH,
    has_unbonded: true,
    is_on_roster: false,
    row: None,
    held: HELD,
};

fn idle_row() -> Payout {
    testing::payout(RELAY, None, ByteCount::ZERO)
}

fn is_caught(next: Next, breach: Breach) -> bool {
    let params = Params { hold_epochs: 1, ..Params::for_epoch_ms(60_000) };
    let authority = Authority::new(params, Vec::new());
    let network = authority.network();
    let recorder = Recorder::in_memory();
    if next.has_unbonded {
        recorder.record(Entry::Unbonded { account: RELAY.account(), role: Role::Relay });
    }
    let row = Some(Payout { signed_bytes: HELD, held_bytes: HELD, ..idle_row() });
    let first = Next { row, held: HELD, is_on_roster: false, ..next };
    let mut previous = Digest::ZERO;
    for (epoch, shown) in (0..).map(Epoch).zip([first, next]) {
        let rows = Vec::from_iter(shown.row);
        let roster =
            Vec::from_iter(shown.is_on_roster.then(|| testing::measurement(RELAY, Rate::ZERO)));
        let held = shown.held.price();
        let summary = EpochSummary {
            epoch,
            start_ms: Timestamp(epoch.0 * 60_000),
            end_ms: Timestamp(epoch.next().0 * 60_000),
            previous,
            payouts: Tree::new(&rows).root(),
            probes: Tree::new(&roster).root(),
            supply: Supply { held, staked: network.genesis().issued() - held, ..Supply::default() },
            version: shown.version,
        };
        previous = summary.root();
        let certified = authority.certify(summary);
        let hear = |request, response| {
            recorder.reply(network, recorder.now(), &request, &Ok(response));
        };
        hear(
            Request::Payouts(epoch, 0),
            Response::Payouts(certified.clone(), testing::piece(&rows)),
        );
        hear(
            Request::Measurements(epoch, 0),
            Response::Measurements(certified, testing::piece(&roster)),
        );
    }
    // The record has no receipts or reports, so it breaks other promises too.
    let violations = recorder.check(network).expect("it is in memory");
    violations.iter().any(|violation| violation.breach == breach)
}

#[test]
fn held_pay_waits_with_no_row_only_from_version_4_and_while_its_relay_is_away() {
    assert!(!is_caught(LEFT, Breach::Unconserved));
    assert!(is_caught(Next { version: Version::THIRD, ..LEFT }, Breach::Unconserved));
    assert!(is_caught(Next { has_unbonded: false, ..LEFT }, Breach::Unconserved));
    assert!(is_caught(Next { is_on_roster: true, ..LEFT }, Breach::Unconserved));
}

#[test]
fn a_leavers_pay_with_no_money_behind_it_is_unconserved() {
    assert!(is_caught(Next { held: ByteCount::ZERO, ..LEFT }, Breach::Unconserved));
}

#[test]
fn from_version_4_burning_is_an_underpayment_however_long_the_pay_has_waited() {
    let row = Some(Payout { burned_bytes: HELD, ..idle_row() });
    let burned = Next { row, held: ByteCount::ZERO, ..LEFT };
    assert!(is_caught(burned, Breach::Underpayment));
    assert!(!is_caught(Next { version: Version::THIRD, ..burned }, Breach::Underpayment));
}
