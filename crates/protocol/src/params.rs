//! The rules that a network fixes when it is founded.

use crate::{Amount, Denomination, Epoch};

document! {
    /// A network's rules. Deadlines count settled epochs, so a halted ledger passes none of them.
    #[serde(deny_unknown_fields)]
    pub struct Params {
        /// An epoch's length, unless an outage stretches it.
        pub epoch_ms: u64,
        /// How long an epoch takes claims after its end, at the least.
        pub grace_ms: u64,
        /// How far a backlog can stretch the grace.
        pub max_grace_ms: u64,
        /// How long a relay serves a channel.
        pub channel_epochs: u64,
        /// How long after its expiry a channel still takes claims.
        pub claim_epochs: u64,
        /// How long a channel that its relay closed can still be looked up.
        pub closed_epochs: u64,
        /// How long unused cap keeps.
        pub cap_epochs: u64,
        /// How long the ledger waits for an absent party, and remembers an ended lock. Version 3 burns pay held for longer.
        pub hold_epochs: u64,
        /// The network's share of each payout, in millionths.
        pub fee_ppm: u64,
        /// The price of a channel, on top of its deposit. It covers the first credit window, so running loses money.
        pub open_fee: Amount,
        /// The price of learning a few relays' addresses.
        pub pass_fee: Amount,
        /// The least that a relay bonds.
        pub relay_stake: Amount,
        /// The least that a prober bonds.
        #[serde(rename = "seat_stake", alias = "prober_stake")]
        pub prober_stake: Amount,
        /// The least that a validator bonds.
        pub validator_stake: Amount,
        /// How long stake stays at risk after its owner leaves.
        pub unbond_epochs: u64,
        /// How long a switch of protocol version is announced, unless every validator is ready for it.
        pub notice_epochs: u64,
        /// In format 1, the length of a generation of notes. It now serves only to find such notes' records.
        #[serde(default = "week", skip_serializing_if = "is_week")]
        pub generation_epochs: u64,
        /// In format 1, for how many generations a note kept its worth. No note loses its worth any more.
        #[serde(default = "for_ever", skip_serializing_if = "is_for_ever")]
        pub redeem_generations: u64,
        /// The size of a probe committee.
        #[serde(rename = "committee_seats", alias = "committee_size")]
        pub committee_size: u32,
        /// The size of a short probe from nearby, in time at the relay's expected rate.
        pub probe_ms: u64,
        /// The length of a long pull. A token bucket of `b` seconds gains at most `(b + 1 s) / pull`.
        pub pull_ms: u64,
        /// The mean number of epochs between a relay's routine pulls.
        pub pull_epochs: u64,
    }
}

/// In epochs of ten minutes.
const DAY: u64 = 144;

const fn week() -> u64 {
    7 * DAY
}

const fn for_ever() -> u64 {
    u32::MAX as u64
}

fn is_week(epochs: &u64) -> bool {
    *epochs == week()
}

fn is_for_ever(generations: &u64) -> bool {
    *generations == for_ever()
}

impl Params {
    /// The fee that opened an account has paid for so many notes. One fee opens two accounts at most.
    pub const PREPAID_NOTES: u16 = 256;

    /// The usual rules for epochs of this length. The comments assume ten minutes.
    pub fn for_epoch_ms(epoch_ms: u64) -> Self {
        let grace_ms = (epoch_ms / 8).min(1_000);
        Self {
            epoch_ms,
            grace_ms,
            max_grace_ms: (epoch_ms / 3).clamp(grace_ms, 25_000),
            channel_epochs: DAY,
            claim_epochs: DAY,
            // An hour. Short epochs get more of them, so that a test still has minutes to look.
            closed_epochs: (180_000 / epoch_ms.max(1)).clamp(6, 24),
            cap_epochs: 6,
            hold_epochs: 7 * DAY,
            fee_ppm: 20_000,
            open_fee: Amount(1 << 20),
            pass_fee: Amount(1 << 20),
            relay_stake: Amount(1_000_000_000),
            prober_stake: Amount(100_000_000_000),
            validator_stake: Amount(1_000_000_000_000),
            unbond_epochs: DAY,
            // Epochs of under a minute are for tests, which cannot wait for 144.
            notice_epochs: if epoch_ms < 60_000 { 3 } else { DAY },
            generation_epochs: week(),
            redeem_generations: for_ever(),
            committee_size: 9,
            // Short epochs are for tests, and must still have room for three pulls and the probes.
            probe_ms: (epoch_ms / 40).min(200),
            pull_ms: (epoch_ms / 12).min(34_000),
            pull_epochs: 24,
        }
    }

    /// What a transfer costs. It may open an account, which takes about as much of every validator's
    /// memory as a channel does, and so it costs the same.
    pub fn transfer_fee(&self) -> Amount {
        self.open_fee
    }

    /// What it costs to raise a channel's deposit. That takes no memory, and earns no new credit window.
    pub fn renewal_fee(&self) -> Amount {
        Amount(self.open_fee.0 / 16)
    }

    /// What a note's two permanent records cost from version 4, once its account has withdrawn [`Self::PREPAID_NOTES`].
    pub fn note_fee(&self) -> Amount {
        Amount(self.open_fee.0 / (2 * u64::from(Self::PREPAID_NOTES)))
    }

    /// How much of a relay's link probes take in an epoch, on average, when probers are far from it: a
    /// short probe from 200 ms away is 2.5 times the size of one from nearby.
    pub fn probe_budget_ms(&self) -> u64 {
        u64::from(self.committee_size) * self.probe_ms * 5 / 2 + self.pull_ms / self.pull_epochs
    }

    /// How long before an epoch's end a timely prober sends its last reports: 8 s.
    pub fn last_reports_lead_ms(&self) -> u64 {
        self.epoch_ms / 75
    }

    /// How long before the end the ledger stops counting reports, from version 4: 5 s. Epochs of up to 225 s have
    /// no such time to spare, and count them until they settle.
    pub fn reports_close_lead_ms(&self) -> Option<u64> {
        /// For the last reports to be logged, past a few failed leaders.
        const LOGGING_MS: u64 = 3_000;
        self.last_reports_lead_ms().checked_sub(LOGGING_MS).filter(|lead_ms| *lead_ms > 0)
    }

    /// The first epoch in which a relay no longer serves a channel that is opened in this one.
    pub fn expiry(&self, opened: Epoch) -> Epoch {
        opened.plus(self.channel_epochs)
    }

    /// The epoch in which a channel with this [expiry](Self::expiry) was opened.
    pub fn opening(&self, expires: Epoch) -> Epoch {
        Epoch(expires.0.saturating_sub(self.channel_epochs))
    }

    /// For how long the directory takes the proof of a pass: three times a channel's life.
    pub fn pass_life_ms(&self) -> u64 {
        self.channel_epochs.saturating_mul(self.epoch_ms).saturating_mul(3)
    }

    /// The most epochs that one era's keys last: 13 weeks, or 13 generations if those are shorter.
    pub fn era_epochs(&self) -> u64 {
        const WEEK_MS: u64 = 7 * 24 * 3_600_000;
        (WEEK_MS / self.epoch_ms).clamp(1, self.generation_epochs) * 13
    }

    /// The first rule that makes no sense, if there is one.
    pub(crate) fn broken_rule(&self) -> Option<&'static str> {
        let lives = [
            self.channel_epochs,
            self.claim_epochs,
            self.closed_epochs,
            self.cap_epochs,
            self.hold_epochs,
            self.notice_epochs,
            self.generation_epochs,
            self.redeem_generations,
            self.pull_epochs,
        ];
        // A wallet spends at most 16 of the largest notes at once, and a channel needs a deposit too.
        let highest_fee = Amount(8 * Denomination::LARGEST.value().0);
        let rules = [
            (self.epoch_ms >= 1_000, "epoch_ms must be at least 1000"),
            // Each block counts for this much of `max_grace_ms` at most, so a shorter one barely runs.
            (self.grace_ms >= 100, "grace_ms must be at least 100"),
            (self.grace_ms <= self.max_grace_ms, "grace_ms must not exceed max_grace_ms"),
            (self.max_grace_ms < self.epoch_ms, "max_grace_ms must be less than epoch_ms"),
            (!lives.contains(&0), "every span of epochs must be at least 1"),
            (self.fee_ppm <= 1_000_000, "fee_ppm must be at most 1000000"),
            (self.open_fee <= highest_fee, "open_fee must be at most 2 GiB"),
            (self.pass_fee <= highest_fee, "pass_fee must be at most 2 GiB"),
            ((1..=255).contains(&self.committee_size), "committee_size must be from 1 to 255"),
            ((1..=self.pull_ms).contains(&self.probe_ms), "probe_ms must be from 1 to pull_ms"),
            (self.pull_ms <= self.epoch_ms / 8, "pull_ms must be at most an eighth of epoch_ms"),
            (self.pull_ms <= 50_000, "pull_ms must be at most 50000"),
        ];
        rules.into_iter().find(|(holds, _)| !holds).map(|(_, rule)| rule)
    }
}
