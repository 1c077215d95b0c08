//! Who pays for a request's [cost](Request::cost_us). The first of these that applies:
//!
//! 1. **A bond.** A bonded relay's claims and a bonded prober's reports are let in on credit. Once
//!    they have run, what their fees did not cover comes out of an allowance that is proportional to
//!    the stake. Every validator sees them run, so there is one allowance, not one at each.
//! 2. **A fee.** A transaction that should pay one is charged to its address's allowance for
//!    [`Category::Payments`], and the fee pays that back. So only failed payments use it up.
//! 3. **A free allowance**, for each address, out of a larger one for its IP prefix, out of a bounded
//!    total, and then a small reserve.
//! 4. **Proof of work.** So nobody is shut out, whoever shares their address.
//!
//! [`Request::cost_us`]: tollgate_protocol::rpc::Request::cost_us

use std::time::Duration;

use parking_lot::Mutex;
use tollgate_limit::rate::{Bucket, Limit};
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{
    Action, Amount, Body, Challenge, Checked, IpPrefix, Params, ProofOfWork, PublicKey, Role,
    RoutedPrefix, Timestamp, Transaction, Verified,
};

use crate::admission::proof_of_work::Challenges;
use crate::admission::rate_limits::RateLimits;
use crate::execution::bonds::Bonds;

/// The credit that pays for a microsecond: about 1 GB for a second of one core. At the usual fees, an
/// opening fee pays for a payment with three notes, and a receipt for itself if it raises a total by 360 kB.
const CREDIT_PER_US: u64 = 1024;
/// What a relay's least stake may leave unpaid in an epoch: 8,500 receipts, where Driftway's average
/// relay claims 750. Twice that can be saved up.
const BONDED_US_PER_EPOCH: u64 = 60_000;
/// Twice the relays of 5 times Driftway, so that no debt is forgotten. Each takes about 100 bytes.
const MAX_BONDED: usize = 400_000;
/// The reserve, as a part of one pool's total.
const RESERVE_SHARE: f64 = 0.01;
/// It is there for bursts: a quarter of a second's work is 16 of a wallet's largest withdrawals.
const RESERVE_BURST: Duration = Duration::from_secs(25);
/// An IP prefix gets as much as this many of its addresses.
const ADDRESSES_PER_PREFIX: u32 = 16;
const BURST: Duration = Duration::from_secs(5);
/// A wallet from format 1 asks about 320 notes twice for each week of its last year, all at once:
/// one second's work. This much of an address's allowance is three.
const RESTORE_BURST: Duration = Duration::from_secs(600);

/// Each has an allowance of its own, so that a flood of one kind takes nothing from the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Category {
    /// Channels, passes, transfers and bonds, which pay or lock up credit if they succeed.
    Payments,
    /// Reads, withdrawals, reclaims, and whatever else has no fee.
    Feeless,
    /// Showing a pass to the directory.
    Directory,
    /// Reading the records of notes that were not bought lately, as a wallet does to restore itself.
    OldNotes,
}

/// Where a request came from, and the work that came with it.
#[derive(Clone, Copy, Debug)]
pub struct Requester {
    pub address: IpPrefix,
    pub proof: Option<ProofOfWork>,
    /// That work has been taken already, and covers all of the request.
    pub has_paid: bool,
    /// Another validator was asked first.
    pub is_backup: bool,
}

/// How a request was paid for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Payment {
    /// From this address's allowance in this pool.
    Allowance {
        category: Category,
        address: IpPrefix,
        cost_us: u64,
    },
    Reserve,
    Work,
}

pub struct Charges {
    pub challenges: Challenges,
    /// One for each [`Category`].
    categories: [Allowances; 4],
    /// For addresses that have used up their own allowance. Any flood soon empties it.
    reserve: Mutex<Bucket>,
    /// In microseconds for each relay's stake. It runs on the ledger's time, so replaying the log
    /// charges nobody more than following it did.
    bonded: Limit<PublicKey>,
}

/// One pool's limits. An IPv6 /48 is free to have and holds 256 addresses, so it has a limit too.
struct Allowances {
    addresses: Limit<IpPrefix>,
    prefixes: Limit<RoutedPrefix>,
}

impl Allowances {
    fn new(address_us_per_s: u32, total_us_per_s: u32, burst: Duration) -> Self {
        let prefix_us_per_s = address_us_per_s.saturating_mul(ADDRESSES_PER_PREFIX);
        Self {
            addresses: Limit::with_burst(address_us_per_s, u32::MAX, burst),
            prefixes: Limit::with_burst(prefix_us_per_s, total_us_per_s, burst),
        }
    }

    fn is_open(&self, address: IpPrefix, now: Duration) -> bool {
        self.addresses.is_open(address, now)
            && self.prefixes.is_open(address.routed(), now)
            && !self.prefixes.is_saturated(now)
    }

    fn charge(&self, address: IpPrefix, cost_us: u64, now: Duration) {
        self.addresses.charge(address, cost_us as usize, now);
        self.prefixes.charge(address.routed(), cost_us as usize, now);
    }

    fn refund(&self, address: IpPrefix, paid_us: u64) {
        self.addresses.refund(address, paid_us as usize);
        self.prefixes.refund(address.routed(), paid_us as usize);
    }
}

impl Category {
    pub fn of(transaction: &Transaction) -> Self {
        let pays = match transaction {
            Transaction::Pay(_) | Transaction::Gifts(_) => true,
            Transaction::Account(order) => {
                !matches!(order.unverified().action, Action::Withdraw(_) | Action::Deposit(_))
            }
            _ => false,
        };
        if pays { Self::Payments } else { Self::Feeless }
    }
}

impl Charges {
    pub fn new(allowance: RateLimits, params: &Params, challenges: Challenges) -> Self {
        let total = allowance.all_work_us_per_s.get();
        let reserve = f64::from(total) * RESERVE_SHARE;
        let reserve = Bucket::full(reserve, reserve * RESERVE_BURST.as_secs_f64(), Duration::ZERO);
        let bonded_us_per_s = (BONDED_US_PER_EPOCH * 1000).div_ceil(params.epoch_ms) as u32;
        let two_epochs = 2 * Duration::from_millis(params.epoch_ms);
        Self {
            challenges,
            categories: [BURST, BURST, BURST, RESTORE_BURST]
                .map(|burst| Allowances::new(allowance.work_us_per_s.get(), total, burst)),
            reserve: Mutex::new(reserve),
            bonded: Limit::with_burst(bonded_us_per_s, u32::MAX, two_epochs)
                .for_sources(MAX_BONDED),
        }
    }

    /// Takes payment for a request, or says what work would do.
    pub fn collect(
        &self,
        category: Category,
        from: Requester,
        cost_us: u64,
        now: Duration,
    ) -> Result<Payment, RpcError> {
        let hashes = cost_us * Challenge::HASHES_PER_US;
        if from.has_paid
            || from.proof.is_some_and(|proof| self.challenges.redeem(proof, hashes, now))
        {
            return Ok(Payment::Work);
        }
        if self.categories[category as usize].is_open(from.address, now) {
            self.charge(category, from.address, cost_us, now);
            return Ok(Payment::Allowance { category, address: from.address, cost_us });
        }
        let mut reserve = self.reserve.lock();
        if !reserve.is_open(now) {
            return Err(RpcError::WorkRequired(self.challenges.issue(hashes, now)));
        }
        reserve.charge(cost_us as f64);
        Ok(Payment::Reserve)
    }

    /// Charges an allowance, for a cost that may have become known only later.
    pub fn charge(&self, category: Category, address: IpPrefix, cost_us: u64, now: Duration) {
        self.categories[category as usize].charge(address, cost_us, now);
    }

    /// Gives back as much of an allowance as a transaction turned out to pay for.
    pub fn refund(&self, payment: Payment, paid: Amount) {
        if let Payment::Allowance { category, address, cost_us } = payment {
            self.categories[category as usize].refund(address, cost_us.min(paid.0 / CREDIT_PER_US));
        }
    }

    /// Gives back all of the allowance that a transaction took, which was never checked.
    pub fn cancel(&self, payment: Option<Payment>) {
        if let Some(payment) = payment {
            self.refund(payment, Amount(u64::MAX));
        }
    }

    /// Whether a bonded sender is let in on credit.
    pub fn has_credit(&self, sender: PublicKey, ledger_time: Timestamp) -> bool {
        self.bonded.is_open(sender, Duration::from_millis(ledger_time.0))
    }

    /// Charges bonded senders for what a block's fees left unpaid. A surplus pays off their debts.
    pub fn settle<'a>(
        &self,
        params: &Params,
        bonds: &Bonds,
        block: impl Iterator<Item = (&'a Verified<Checked>, Amount)>,
        ledger_time: Timestamp,
    ) {
        let now = Duration::from_millis(ledger_time.0);
        let relay_stake = u128::from(params.relay_stake.0.max(1));
        let debt = |checked: &Checked| {
            let body = checked.body.as_ref().ok()?;
            let (sender, role) = match body {
                Body::Claims { sender, .. } => (sender.key(), Role::Relay),
                Body::Reports { prober, .. } => (prober.key(), Role::Prober),
                Body::Census { signer, report } => (*signer, report.role()),
                _ => return None,
            };
            Some((sender, bonds.stake(sender, role)?, body.bonded_cost_us()?))
        };
        for (checked, paid) in block {
            let Some((sender, stake, cost_us)) = debt(checked) else { continue };
            let paid_us = paid.0 / CREDIT_PER_US;
            let balance_us = u128::from(cost_us.abs_diff(paid_us));
            let units = (balance_us * relay_stake).div_ceil(u128::from(stake.0.max(1))) as usize;
            if paid_us < cost_us {
                self.bonded.charge(sender, units, now);
            } else {
                self.bonded.refund(sender, units);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{AccountTx, AddressTag, NetworkId, Query, Rate, SecretKey, Signed};

    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);

    fn charges() -> Charges {
        Charges::new(
            RateLimits::default(),
            &Params::for_epoch_ms(600_000),
            Challenges::new(tollgate_protocol::ValidatorId([0; 32]), [0; 32]),
        )
    }

    fn origin(number: u32) -> Requester {
        Requester {
            address: IpPrefix::of(std::net::Ipv4Addr::from_bits(number << 8).into()),
            proof: None,
            has_paid: false,
            is_backup: false,
        }
    }

    /// The microseconds that so many addresses get for nothing in each second of a minute's flood.
    fn free_us_per_s(charges: &Charges, addresses: u32) -> u32 {
        let is_free = |request: &u32| {
            let now = MINUTE * *request / 600_000;
            charges.collect(Category::Feeless, origin(request % addresses), 1_000, now).is_ok()
        };
        (0..600_000).filter(is_free).count() as u32 * 1_000 / 60
    }

    #[test]
    fn forty_thousand_relays_bond_within_five_minutes_on_four_validators_default_allowances() {
        const RELAYS: u32 = 40_000 / 4;
        let tag = AddressTag([0; 16]);
        let action = Action::Relay { stake: Amount(1), claim: Rate::mbps(10), tag };
        let order = AccountTx { nonce: 0, valid_through: Default::default(), action };
        let key = SecretKey::from_seed([1; 32]);
        let network = NetworkId([0; 32]);
        let bond = Transaction::Account(Signed::new(network, &key, order));
        let read = Transaction::Query { nonce: 0, query: Query::Accounts(vec![key.id()]) };
        let charges = charges();
        for relay in 0..RELAYS {
            for request in [&read, &bond, &read] {
                let now = 5 * MINUTE * relay / RELAYS;
                let paid =
                    charges.collect(Category::of(request), origin(relay), request.cost_us(), now);
                assert!(matches!(paid, Ok(Payment::Allowance { .. })), "relay {relay}: {paid:?}");
            }
        }
    }

    #[test]
    fn a_flood_gets_a_bounded_amount_and_takes_nothing_from_other_addresses_or_pools() {
        let total = RateLimits::default().all_work_us_per_s.get();
        let is_open = |charges: &Charges, category, from| {
            (0..100).all(|_| charges.collect(category, origin(from), 200, MINUTE).is_ok())
        };
        let [few, many] = [charges(), charges()];
        assert!(free_us_per_s(&few, 4) < total / 10);
        assert!(is_open(&few, Category::Feeless, 4));
        let crowd = free_us_per_s(&many, 200_000);
        assert!((total..total * 6 / 5).contains(&crowd), "{crowd}");
        assert!(is_open(&many, Category::Payments, 0));
    }

    #[test]
    fn a_whole_ipv6_prefix_gets_a_tenth_of_the_total() {
        let charges = charges();
        let is_free = |request: &u16| {
            let address = IpPrefix::of([0x2001, 0xdb8, 1, request << 8, 0, 0, 0, 1].into());
            let now = MINUTE * u32::from(*request) / 60_000;
            charges
                .collect(
                    Category::Feeless,
                    Requester { address, proof: None, has_paid: false, is_backup: false },
                    1_000,
                    now,
                )
                .is_ok()
        };
        let free_ms_per_s = (0..60_000).filter(is_free).count() / 60;
        assert!((90..=110).contains(&free_ms_per_s), "{free_ms_per_s}");
        assert!(charges.collect(Category::Feeless, origin(0), 1_000, MINUTE).is_ok());
    }

    #[test]
    fn payments_that_pay_their_fee_never_run_out_and_those_that_fail_do() {
        let charges = charges();
        let admitted = |paid| {
            let pay = |_: &u32| {
                let payment = charges.collect(Category::Payments, origin(0), 1_000, MINUTE);
                payment.map(|payment| charges.refund(payment, paid)).is_ok()
            };
            (0..10_000).filter(pay).count()
        };
        assert_eq!(admitted(Params::for_epoch_ms(600_000).open_fee), 10_000);
        assert!(admitted(Amount::ZERO) < 300);
    }

    /// Open: journal/bugs/bug-j17-to-j19-what-attackers-can-waste.md.
    #[test]
    #[should_panic(expected = "the flood has taken her allowance")]
    fn a_flood_from_thousands_of_prefixes_leaves_a_user_her_free_reads() {
        let charges = charges();
        let read = |number| charges.collect(Category::Feeless, origin(number), 1_000, MINUTE);
        (1..=20_000).for_each(|number| drop(read(number)));
        assert!(read(0).is_ok(), "the flood has taken her allowance");
    }
}
