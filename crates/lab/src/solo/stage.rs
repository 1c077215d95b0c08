//! The network and the signed replay that a run begins with. At full size they take ten times as long to make as to
//! use, so they can be kept for later runs.

use std::fs::{self, File};
use std::io::{BufReader, BufWriter};
use std::path::Path;

use anyhow::{Context, ensure};
use tollgate_ledger::{Block, Fingerprint, Ledger, Nullifier};
use tollgate_protocol::{Denomination, Timestamp};

use super::Solo;
use super::schedule::Schedule;
use crate::libc_shim::true_time;
use crate::rig::{GenesisSpec, Keys, Placement, Rig};
use crate::traffic::{self, BLOCK_MS, Books, FIRST_EPOCH, Traffic};

/// The ledger's past is dated this far ahead. Clocks are put on once all is ready, however long that has taken.
const DATED_AHEAD_MS: u64 = 24 * 3_600_000;
const RIG: &str = "rig";
/// The options that a kept stage was made for. It is written last.
const OPTIONS: &str = "options";

pub struct Stage {
    pub rig: Rig,
    pub keys: Keys,
    pub schedule: Schedule,
    pub books: Books,
}

impl Solo {
    pub(super) fn stage(&self) -> anyhow::Result<Stage> {
        // Only the loopback can reach these nodes.
        let placement = Placement { secret: Some("solo".into()), ..Placement::default() };
        let keys = placement.keys();
        let (rig, (schedule, books)) = match &self.keep {
            None => {
                let (rig, traffic, end) = self.found(&placement)?;
                eprintln!("signing");
                let replay = Schedule::sign(self, &rig.network, traffic, end, self.surge);
                (rig, replay)
            }
            Some(kept) => {
                if !kept.join(OPTIONS).exists() {
                    self.make_kept(kept, &placement)?;
                }
                let replay = self.load_replay(kept)?;
                let folder = self.out.join(RIG);
                if folder.exists() {
                    fs::remove_dir_all(&folder)?;
                }
                fs::create_dir_all(&self.out)?;
                crate::disk::copy(&kept.join(RIG), &folder)?;
                (Rig::open(folder, &placement)?, replay)
            }
        };
        Ok(Stage { rig, keys, schedule, books })
    }

    fn make_kept(&self, kept: &Path, placement: &Placement) -> anyhow::Result<()> {
        // A rig deletes its data when it is dropped.
        let (rig, traffic, end) = self.found(placement)?;
        crate::disk::copy(&self.out.join(RIG), &kept.join(RIG))?;
        for &surge in [&self.surge].into_iter().chain(&self.later_surges) {
            eprintln!("signing for a surge of {surge}");
            let replay = Schedule::sign(self, &rig.network, traffic.clone(), end, surge);
            let mut file = BufWriter::new(File::create(kept.join(replay_name(surge)))?);
            borsh::to_writer(&mut file, &replay)?;
            file.into_inner()?;
        }
        Ok(fs::write(kept.join(OPTIONS), self.stage_options())?)
    }

    fn load_replay(&self, kept: &Path) -> anyhow::Result<(Schedule, Books)> {
        let options = fs::read_to_string(kept.join(OPTIONS))?;
        ensure!(options == self.stage_options(), "{} was made for {options}", kept.display());
        let file = File::open(kept.join(replay_name(self.surge)))
            .with_context(|| format!("{} has no replay with this surge", kept.display()))?;
        let replay: (Schedule, Books) = borsh::from_reader(&mut BufReader::new(file))?;
        let is_fresh = true_time().plus_ms(DATED_AHEAD_MS / 24) < replay.0.start;
        ensure!(is_fresh, "{} is over a day old; delete it", kept.display());
        Ok(replay)
    }

    fn stage_options(&self) -> String {
        let Self { scale, seconds, after_s, validators, witnesses, validator_rtt_ms, .. } = self;
        format!(
            "{scale:?}, --seconds {seconds} --after-s {after_s} --validators {validators} \
             --witnesses {witnesses} --validator-rtt-ms {validator_rtt_ms}"
        )
    }

    /// A network whose past has run, the traffic that goes on from there, and the end of the epoch to replay.
    fn found(&self, placement: &Placement) -> anyhow::Result<(Rig, Traffic, Timestamp)> {
        let keys = placement.keys();
        let mut traffic = Traffic::new(&self.scale, Some(&keys))?;
        let params = traffic.params();
        ensure!(
            self.seconds.max(self.after_s) * 2_000 <= params.epoch_ms,
            "at most half an epoch can be replayed on each side of its end"
        );
        let spec = GenesisSpec { params, validators: self.validators.into(), accounts: Vec::new() };
        let mut rig =
            Rig::found(&self.out, placement, &keys, spec, |preload| traffic.fill(preload))?;
        let end = self.make_past(&mut rig, &keys, &mut traffic)?;
        Ok((rig, traffic, end))
    }

    /// Gives the network an idle hour, and then an epoch's traffic up to where the replay begins. Returns that
    /// epoch's end.
    fn make_past(
        &self,
        rig: &mut Rig,
        keys: &Keys,
        traffic: &mut Traffic,
    ) -> anyhow::Result<Timestamp> {
        eprintln!("running the network's past");
        let epoch_ms = rig.network.params().epoch_ms;
        let began = true_time().plus_ms(DATED_AHEAD_MS);
        let zero = began.plus_ms(FIRST_EPOCH.0 * epoch_ms);
        let mut ledger = Ledger::inherit(&rig.network, File::open(rig.genesis_path())?)?;
        let mut past = Vec::new();
        traffic::age(&mut ledger, began, |settlement| past.push(settlement));

        // The new log's time runs from its first block. Each leader must then have a turn, to name the witnesses, and
        // the validator must store and certify the past.
        let turns_ms = 3 * self.validator_rtt_ms * u64::from(self.validators);
        let rows = past.last().map_or(0, |last| last.payouts.len() as u64);
        let lead_ms = 6_000 + turns_ms + rows / 5;
        let replay_ms = epoch_ms - self.seconds * 1_000;
        let tip = ledger.checkpoint().context("it has run")?;
        let spans = (tip.time.ms_since(zero)..replay_ms).step_by(BLOCK_MS as usize);
        for (ms, height) in spans.zip(tip.height + 1..) {
            let transactions = traffic.block(&rig.network, &ledger, ms..ms + BLOCK_MS);
            let time = zero.plus_ms(ms.min(replay_ms.saturating_sub(lead_ms)));
            ledger.execute(&Block { height, time, drained: false, transactions: &transactions });
        }
        let made_up =
            Nullifier { fingerprint: Fingerprint([0; _]), denomination: Denomination::SMALLEST };
        let witnesses = keys.witnesses(self.witnesses.into());
        rig.go_on_from(ledger, past, vec![made_up], Some(&witnesses))?;
        Ok(zero.plus_ms(epoch_ms))
    }
}

fn replay_name(surge: f64) -> String {
    format!("replay-{surge}")
}
