//! Version 3's rule is released, so no byte that it gives may change. These digests were taken from that release's code.
//!
//! Relays join, leave, move, share prefixes, change speed and claim nothing. Probers are uneven, slow, silent or lying.
//! Beacons come late, censuses are void, and the network restarts.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_protocol::census::{CensusReport, Findings, PLACES, SinkState};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::*;
use tollgate_scoring::dealt_bps;

use super::Scorer;
use crate::census::Census;

const RELAYS: u8 = 24;
const EPOCHS: u64 = 120;

struct Dice(u64, u64);

struct World {
    dice: Dice,
    version: Version,
    authority: Authority,
    keys: BTreeMap<ProberId, SecretKey>,
    probers: Vec<RosterProber>,
    /// Each with its true speed.
    relays: Vec<(RosterRelay, Rate)>,
    restarted: Option<Epoch>,
    scorer: Scorer,
    census: Census,
}

impl Dice {
    fn below(&mut self, bound: u64) -> u64 {
        self.1 += 1;
        u64::from_le_bytes(Digest::of("roll", &(self.0, self.1)).prefix()) % bound
    }

    fn one_in(&mut self, times: u64) -> bool {
        self.below(times) == 0
    }

    fn pick<T: Copy>(&mut self, from: &[T]) -> T {
        from[self.below(from.len() as u64) as usize]
    }

    fn speed(&mut self) -> Rate {
        Rate::mbps(self.pick(&[1, 8, 20, 21, 50, 100, 400]))
    }
}

impl World {
    fn new(version: Version, seed: u64) -> Self {
        let mut dice = Dice(seed, 0);
        let params = Params { pull_epochs: dice.pick(&[2, 6, 24]), ..Params::for_epoch_ms(30_000) };
        let keys = (0..dice.pick(&[6, 12, 20])).map(|seed| SecretKey::from_seed([seed; 32]));
        let keys: BTreeMap<ProberId, _> = keys.map(|key| (key.id(), key)).collect();
        let prober = |&id| {
            let stake = Amount(dice.pick(&[1, 1, 1, 3, 12]));
            RosterProber::new(id, stake, Rate::mbps(dice.pick(&[20, 300, 1000])))
        };
        let probers = keys.keys().map(prober).collect();
        let relay = |id| {
            let tag = AddressTag([dice.below(40) as u8; 16]);
            (RosterRelay::new(RelayId([id; 32]), dice.speed(), tag), dice.speed())
        };
        let relays = (0..RELAYS).map(relay).collect();
        // The network's id seeds every draw.
        let authority = Authority::new(params, Vec::new()).founded_at(Version::THIRD);
        let mut scorer = Scorer::default();
        scorer.inherit(RelayId([0; 32]), Rate::mbps(20));
        let census = Census::default();
        Self { dice, version, authority, keys, probers, relays, restarted: None, scorer, census }
    }

    fn roster(&mut self, epoch: Epoch) -> Roster {
        let dice = &mut self.dice;
        let restarts = dice.one_in(40);
        self.restarted = restarts.then_some(epoch).or(self.restarted);
        let mut relays = Vec::new();
        for (relay, speed) in &mut self.relays {
            relay.tag.0[1] += u8::from(restarts);
            match dice.below(120) {
                0 | 1 => relay.tag.0[2..].fill(dice.below(40) as u8),
                2 => relay.claim = Rate::ZERO,
                3..=8 => relay.claim = dice.speed(),
                9..=12 => *speed = dice.speed(),
                13 => continue,
                _ => {}
            }
            relays.push(RosterRelay { barred: dice.one_in(50), ..*relay });
        }
        let probers = if dice.one_in(40) { 4 } else { self.probers.len() };
        Roster { epoch, relays, probers: self.probers[..probers].to_vec() }
    }

    fn probe(&mut self, params: &Params, draw: &Draw) {
        let dice = &mut self.dice;
        let epoch = draw.roster().epoch;
        for (index, prober) in draw.roster().probers.iter().enumerate() {
            let ticket = Lottery::enter(&self.keys[&prober.id], draw.randomness()).ticket();
            self.scorer.admit(prober.id, epoch, Some(ticket)).unwrap();
            if dice.one_in(8) {
                continue;
            }
            for &(relay, speed) in &self.relays {
                let mut read = |odds| match dice.below(odds) {
                    0 => Rate::ZERO,
                    1 => dice.speed(),
                    _ if index < 3 && relay.id.0[0] % 4 == 0 => Rate(speed.0 / 4),
                    _ => Rate(speed.0 - dice.below(speed.0 / 8)).min(prober.link),
                };
                let bps = read(16);
                let pull_bps = Some(read(10)).filter(|_| !dice.one_in(6));
                let is_full = bps == prober.link;
                let status =
                    if is_full { ProbeStatus::ProberLimited } else { ProbeStatus::Measured };
                let report = Report { relay: relay.id, bps, status, pull_bps };
                let counted = self.scorer.report(params, prober.id, epoch, &report);
                assert_eq!(counted.is_ok(), draw.place(prober.id, relay.id).is_some());
            }
        }
    }

    fn count(&mut self, roster: &Roster) {
        let Some(count) = self.census.running_mut() else { return };
        let dice = &mut self.dice;
        let is_spoilt = roster.epoch.0 / 30 == 2 || dice.one_in(5);
        let state = if is_spoilt { SinkState::Full } else { SinkState::HadRoom };
        let absent = dice.pick(&[2, 8, 50, 50]);
        let total = |(index, relay): (u32, &RosterRelay)| {
            let (_, speed) = self.relays[usize::from(relay.id.0[0])];
            (index, if dice.one_in(absent) { 0 } else { speed.0 as u32 / PLACES as u32 })
        };
        let places_bps = (0..).zip(&roster.relays).map(total).collect();
        let report =
            CensusReport { epoch: roster.epoch, findings: Findings::Totals { state, places_bps } };
        for prober in &roster.probers {
            count.report(prober.id.key(), &report, Timestamp(0)).unwrap();
        }
    }

    /// Returns the frozen roster and the rows.
    fn epoch(&mut self, epoch: Epoch) -> (Roster, Vec<Measurement>) {
        let params = self.authority.network().params().clone();
        let version = self.version;
        let roster = self.roster(epoch);
        if self.restarted == Some(epoch) {
            self.scorer.rename_prefixes(&roster);
        }
        let roster = Roster::clone(&self.scorer.freeze(&params, version, roster));
        if !self.dice.one_in(25) {
            self.scorer.draw(&params, &self.authority.certify(roster.beacon())).unwrap();
        }
        let draw = self.scorer.committees().cloned();
        if let Some(draw) = &draw {
            self.census.begin_epoch(&params, draw, Timestamp(0));
            self.probe(&params, draw);
            self.count(&roster);
        }
        let mut rows = self.scorer.settle(&params, version).measurements;
        let drawn = draw.as_deref().map(Draw::roster);
        if let Some((restarted, roster)) = self.restarted.zip(drawn) {
            self.census.follow_restart(restarted, roster);
        }
        self.census.end_epoch(&params, version, drawn, &mut rows);
        let earned = |row: &Measurement| {
            let bytes =
                ByteCount(self.dice.speed().over_ms(params.epoch_ms).0 >> self.dice.below(9));
            (row.relay, bytes, bytes)
        };
        self.scorer.earned(Vec::from_iter(rows.iter().map(earned)), params.epoch_ms);
        (roster, rows)
    }
}

/// The digests of all that was published, and of all that was stored.
fn digests(version: Version, seeds: u64) -> [String; 2] {
    let mut published = Digest::ZERO;
    let mut stored = Digest::ZERO;
    let mut reasons = BTreeSet::new();
    for seed in 0..seeds {
        let mut world = World::new(version, seed);
        for epoch in (0..EPOCHS).map(Epoch) {
            let (roster, rows) = world.epoch(epoch);
            reasons.extend(rows.iter().map(|row| row.reason));
            let dealt = Vec::from_iter(rows.iter().map(|row| dealt_bps(version, row)));
            published = Digest::of("published", &(published, roster, rows, dealt));
            let state = codec::encode(&(&world.scorer, &world.census));
            (world.scorer, world.census) = borsh::from_slice(&state).unwrap();
            stored = Digest::of("stored", &(stored, state));
        }
    }
    assert_eq!(reasons.len(), 11, "some rule is never reached: {reasons:?}");
    [published, stored].map(|digest| format!("{digest:.16}"))
}

#[test]
fn version_3_gives_the_rosters_rows_and_state_that_it_was_released_with() {
    assert_eq!(digests(Version::THIRD, 6), ["b3fc35a30673a206", "b67f90d705c2ef2e"]);
}
