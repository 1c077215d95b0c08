//! The state machine that takes a validator from its start to the end of the log. It has no I/O and no clock.
//!
//! Its sources, in order, are the validator's own disk, its peers, and the witnesses' copies of the same log. It votes
//! only in a [`Phase`] that allows it, and the engine adds one condition of its own: that the validator cannot
//! contradict a vote that it has forgotten.

use std::collections::BTreeMap;
use std::time::Duration;

use tollgate_engine::{BlockCopy, CopiedBlock, Standstill, Status};
use tollgate_protocol::{
    Certified, EraNumber, Head, Network, Remembered, ReturnedCopies, Testimony, ValidatorId,
    WitnessId, Witnesses,
};

use crate::head::appointment::had_to_choose_witnesses;
use crate::head::chain::Chain;
use crate::recovery::hearing::{Heard, Hearing};
use crate::recovery::inflow::Inflow;
use crate::recovery::last_witnesses::LastWitnesses;
use crate::recovery::phase::{Awaited, Duty, Phase, Reason, Source, Standing};
use crate::recovery::returns::{Jury, Returns};
use crate::recovery::testimony::{Memory, Tally};
use crate::storage::disk::EPOCHS_DIR;
use crate::sync::torn::Lost;
use crate::timers;

/// Half of an honest witness's piece. So a liar cannot put off an alarm for ever.
const LEAST_PIECE_BYTES: u64 = 32 << 10;

/// All that a validator has learnt, since its start, of where the log ends.
pub struct Recovery {
    pub hearing: Hearing,
    pub inflow: Inflow,
    pub last_witnesses: LastWitnesses,
    /// What the ledger needs, and no member has.
    pub lost: Option<Lost>,
    /// What its newest snapshot lacks, if it has started from an earlier state for that reason.
    passed_over: Option<String>,
    network: Network,
    me: ValidatorId,
    started: Duration,
    asked: Option<Asked>,
    returns: Returns,
}

/// The block that witnesses were last asked for.
struct Asked {
    height: u64,
    /// When they were first asked for it, or one last got further with its answer.
    since: Duration,
    /// The furthest piece of each one's answer.
    offsets: BTreeMap<WitnessId, u64>,
}

/// What the rest of the validator shows at one moment.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub now: Duration,
    pub engine: &'a Status,
    pub chain: &'a Chain,
    pub since_last_block: Duration,
    /// It is a member or a nominee.
    pub is_admitted: bool,
}

/// What its files are like.
#[derive(Clone, Copy, Default)]
pub struct Files {
    pub lacks_recent_epochs: bool,
    pub lacks_copy_key: bool,
}

impl Recovery {
    pub fn new(
        network: Network,
        me: ValidatorId,
        hearing: Hearing,
        passed_over: Option<String>,
        now: Duration,
    ) -> Self {
        let returns = Returns::default();
        let last_witnesses = LastWitnesses::of(&network);
        Self {
            hearing,
            inflow: Inflow::default(),
            lost: None,
            passed_over,
            network,
            last_witnesses,
            me,
            started: now,
            asked: None,
            returns,
        }
    }

    /// What is wrong in this phase, if anything is.
    pub fn problem(&self, phase: Phase) -> Option<String> {
        let problem = phase.problem()?;
        let is_old =
            matches!(phase, Phase::NeedsOperator(_)) && phase.standing() == Standing::RolledBack;
        let Some(file) = self.passed_over.as_ref().filter(|_| is_old) else { return Some(problem) };
        let if_gone = if file.starts_with(EPOCHS_DIR) {
            "set `history.lost_before` past that epoch in each validator.toml"
        } else {
            "export with --declare-loss"
        };
        Some(format!(
            "no validator has {file}, which the newest snapshot needs; restore a backup that has it, or, if none \
             does, {if_gone}; it cannot be made again, since {problem}"
        ))
    }

    /// The greatest height for which it has seen a certificate.
    pub fn known_height(&self) -> u64 {
        self.hearing.known_height(&self.network)
    }

    pub fn phase(&self, view: View, files: Files) -> Phase {
        let phase = if view.chain.is_contradicted() {
            Phase::NeedsOperator(Reason::Forked)
        } else if let Some(lost) = self.lost {
            Phase::NeedsOperator(Reason::Lost(lost))
        } else if view.engine.caught_up {
            self.once_caught_up(view, files)
        } else {
            self.until_caught_up(view)
        };
        self.dead_end(phase, view, files).map_or(phase, Phase::NeedsOperator)
    }

    /// Takes a witness's word on how far this log has come, if it has any say.
    pub fn hear(&mut self, witness: WitnessId, testimony: &Testimony, chain: &Chain) {
        let head = testimony.remembered.head.as_ref();
        let has_say =
            self.takes_copies_from(witness, chain) || self.last_witnesses.contains(witness);
        if has_say && head.is_none_or(|head| head.era() >= self.network.origin().number) {
            self.hearing.heard.insert(witness, Memory::of(testimony));
        }
    }

    /// The witnesses that this validator should name in its next block.
    pub fn to_name(&self, chain: &Chain) -> Option<Witnesses> {
        chain.to_name(self.me).filter(|_| !self.last_witnesses.hold_up_appointment(chain))
    }

    /// Whether enough of the appointed witnesses have said how far the log has come.
    pub fn has_heard_appointed(&self, chain: &Chain) -> bool {
        let appointed = &chain.tip().witnesses;
        self.hearing.of_witnesses(appointed, chain.cosigned_by(appointed)) == Heard::Enough
    }

    /// Whether a witness may be offered this disk's head, before the log is seen to run. One that has forgotten would
    /// vouch for that head from then on.
    pub fn may_offer(&self, witness: WitnessId, testimony: &Testimony, view: View) -> bool {
        let View { chain, engine, .. } = view;
        let may_have_forgotten = chain.in_force().contains(witness)
            && Memory::of(testimony) < Memory::UpTo(chain.cosigned());
        let is_at_end =
            self.has_heard_appointed(chain) && chain.tip().height() >= self.known_height();
        !may_have_forgotten || engine.voting || is_at_end
    }

    /// Whether this disk names a witness, or else the furthest head of all does.
    pub fn takes_copies_from(&self, witness: WitnessId, chain: &Chain) -> bool {
        chain.knows(witness)
            || self.furthest_head().is_some_and(|it| it.witnesses.contains(witness))
    }

    /// Whether this validator already votes on the word of a quorum of a witness's fellows, without having heard it.
    ///
    /// No quorum has cosigned what that witness has beyond them. And a rival block may be final at any moment.
    pub fn is_too_late(&self, witness: WitnessId, theirs: &Remembered, view: View) -> bool {
        let appointed = &view.chain.tip().witnesses;
        view.engine.voting
            && view.engine.finalized.max(self.known_height()) <= view.engine.acknowledged
            && appointed.contains(witness)
            // A head with another list shows that the quorum may have been dismissed.
            && theirs.head.as_ref().is_some_and(|head| head.unverified().witnesses == *appointed)
            && self.has_heard_appointed(view.chain)
            && !self.hearing.heard.contains_key(&witness)
    }

    /// The first block to ask witnesses for, once the disk and the peers have had their turns.
    ///
    /// To ask is to tell the witnesses that this disk has gone back, and their answers fill its link.
    pub fn ask_witnesses(&mut self, view: View, is_executing: bool) -> Option<u64> {
        if self.inflow.has_snapshot_coming() {
            self.asked = None;
            return None;
        }
        let is_advancing =
            view.since_last_block < timers::OWN_LOG_FIRST || self.inflow.is_from_peers(view.now);
        let is_replaying = view.engine.finalized >= self.known_height()
            && (is_executing || self.inflow.is_replay_paused(view.now));
        if ((is_advancing || is_replaying) && self.asked.is_none()) || self.awaits_peers(view) {
            return None;
        }
        let height = view.engine.acknowledged + 1;
        self.asked.take_if(|asked| asked.height != height);
        self.asked.get_or_insert(Asked { height, since: view.now, offsets: BTreeMap::new() });
        Some(height)
    }

    /// A witness has sent its copies up to this offset. On a slow link the rest may take minutes.
    pub fn hear_piece(&mut self, witness: WitnessId, offset: u64, now: Duration) {
        let Some(asked) = &mut self.asked else { return };
        let furthest = asked.offsets.entry(witness).or_default();
        if (*furthest + LEAST_PIECE_BYTES..ReturnedCopies::MAX_BYTES as u64).contains(&offset) {
            *furthest = offset;
            asked.since = now;
        }
    }

    /// Those of a witness's copies that may go into the log.
    pub fn take_copies(
        &mut self,
        witness: WitnessId,
        copies: Vec<(Option<CopiedBlock>, BlockCopy)>,
        chain: &Chain,
    ) -> Vec<BlockCopy> {
        // The list may have changed since the block that is lacking.
        let of_tip = &chain.tip().witnesses;
        let latest = self.furthest_head().map_or(of_tip, |head| &head.witnesses).clone();
        let max_faults = latest.max_faults().max(of_tip.max_faults());
        let tally = Tally::new(&latest, &self.hearing.heard, chain.cosigned_by(&latest));
        let jury = Jury { tally, max_faults };
        self.returns.choose(witness, copies, &jury)
    }

    fn once_caught_up(&self, view: View, files: Files) -> Phase {
        let View { chain, engine, .. } = view;
        let is_unwitnessed = chain.unwitnessed_for(view.now) > timers::UNWITNESSED_AFTER;
        if self.lacks_witness_choice(chain) {
            return Phase::NeedsOperator(Reason::NoWitnesses);
        }
        Phase::Ready(if !view.is_admitted {
            Duty::Retired
        } else if is_unwitnessed && self.last_witnesses.hold_up_appointment(chain) {
            Duty::AwaitingLastWitnesses
        } else if is_unwitnessed && *chain.wanted() != chain.tip().witnesses {
            Duty::Reappointing
        } else if is_unwitnessed {
            Duty::Unwitnessed
        } else if files.lacks_recent_epochs {
            return Phase::Fetching(Source::Epochs);
        } else if view.is_stalled() {
            Duty::Stalled
        } else if engine.voting {
            Duty::Voting
        } else {
            Duty::Following
        })
    }

    fn until_caught_up(&self, view: View) -> Phase {
        let engine = view.engine;
        let is_halted =
            view.is_stalled() && engine.finalized == engine.acknowledged && view.is_admitted;
        // Every peer is stuck at the same block, for want of some file.
        let is_stuck = view.is_hopeless() && engine.voters <= usize::from(engine.voting);
        let lacks_witness_choice = self.lacks_witness_choice(view.chain);
        match self.doubt(view) {
            Some(_) if self.inflow.is_from_peers(view.now) => Phase::Fetching(Source::Peers),
            Some(doubt) if is_halted => doubt,
            Some(doubt @ Phase::Fetching(Source::Witnesses)) if is_stuck => doubt,
            Some(_) => Phase::Fetching(Source::Peers),
            // The blocks that it lacks may appoint some.
            None if lacks_witness_choice && !is_halted => Phase::Fetching(Source::Peers),
            None if lacks_witness_choice => Phase::NeedsOperator(Reason::NoWitnesses),
            None if is_halted => Phase::Gathering(Awaited::Quorum),
            None if view.is_admitted => Phase::Replaying,
            None => Phase::Gathering(Awaited::Admission),
        }
    }

    /// Why its disk may not be at the end of the log. Old copies of a quorum's disks all agree with each other.
    fn doubt(&self, view: View) -> Option<Phase> {
        let engine = view.engine;
        // Outsiders count only if a whole quorum may have started afresh. So none can stop a running log.
        let is_warm = engine.standstill.is_some_and(|standstill| !standstill.is_cold);
        let reached =
            if is_warm { self.hearing.listed(&self.network) } else { self.known_height() };
        if engine.has_rejoined {
            return None;
        } else if engine.acknowledged < reached {
            return Some(Phase::Fetching(Source::Witnesses));
        }
        // Skip the cold-start checks once this validator is voting.
        let standstill = engine.standstill.filter(|_| !engine.voting)?;
        if self.hearing.is_damaged() && !standstill.has_everyone {
            Some(Phase::Gathering(Awaited::Members))
        } else if standstill.is_cold {
            self.awaited(view, standstill).map(Phase::Gathering)
        } else {
            None
        }
    }

    /// What a quorum that has started afresh still waits for. The wait for witnesses never ends by time alone.
    fn awaited(&self, View { chain, engine, .. }: View, standstill: Standstill) -> Option<Awaited> {
        let witnesses = chain.witnesses_heard(self.me, &self.hearing);
        let would_dismiss = chain.wanted().is_empty() && !chain.tip().witnesses.is_empty();
        // One of those voters is honest, and has waited already.
        let joins_voters = standstill.voters > standstill.max_faults;
        // Anyone may show a later certificate.
        let time_for_objections = if engine.acknowledged > 0 {
            timers::OBJECTIONS
        } else if self.network.origin().restart.is_some() && witnesses == Heard::Nobody {
            timers::OBJECTIONS_TO_A_RESTART
        } else {
            Duration::ZERO
        };
        if witnesses == Heard::TooFew && !(joins_voters && self.is_newcomer()) {
            let in_force = chain.in_force();
            let tally = Tally::new(in_force, &self.hearing.heard, chain.cosigned_by(in_force));
            let has_begun = engine.acknowledged > 0;
            let are_forgetful = has_begun && !tally.forgetful.is_empty();
            Some(if are_forgetful { Awaited::WitnessesThatKnow } else { Awaited::Witnesses })
        } else if joins_voters {
            None
        } else if engine.acknowledged == 0 && !self.last_witnesses.are_heard(&self.hearing) {
            Some(Awaited::LastWitnesses)
        } else if would_dismiss && witnesses != Heard::Enough && !standstill.has_everyone {
            Some(Awaited::Members)
        } else {
            (standstill.lasted < time_for_objections).then_some(Awaited::Objections)
        }
    }

    /// Why no source is left, if none is. The validator still takes whatever comes.
    fn dead_end(&self, phase: Phase, view: View, files: Files) -> Option<Reason> {
        let is_overdue = |asked: &&Asked| {
            asked.height > view.engine.acknowledged
                && view.now > asked.since + timers::COPIES_OVERDUE
        };
        // Founders may take any time to gather.
        let has_begun = view.engine.acknowledged.max(self.known_height()) > 0;
        let is_still = has_begun && view.is_hopeless() && self.inflow.is_dry(view.now);
        let is_answered =
            self.asked.as_ref().is_some_and(|it| it.height > view.engine.acknowledged);
        match (phase, self.asked.as_ref().filter(is_overdue)) {
            (Phase::Fetching(Source::Witnesses), Some(_)) if files.lacks_copy_key => {
                Some(Reason::NoKey)
            }
            (Phase::Fetching(Source::Witnesses), Some(asked)) => Some(Reason::NoCopy(asked.height)),
            (
                Phase::Gathering(awaited @ (Awaited::WitnessesThatKnow | Awaited::LastWitnesses)),
                _,
            ) => view.is_hopeless().then_some(Reason::Awaits(awaited)),
            (Phase::Fetching(Source::Witnesses), None)
                if is_answered || self.awaits_peers(view) =>
            {
                None
            }
            (
                Phase::Fetching(Source::Peers | Source::Witnesses)
                | Phase::Gathering(Awaited::Quorum)
                | Phase::Replaying
                | Phase::Ready(Duty::Stalled),
                _,
            ) => is_still.then(|| Reason::Stuck(phase.standing())),
            _ => None,
        }
    }

    fn awaits_peers(&self, View { engine, now, .. }: View) -> bool {
        let is_here =
            |member: &ValidatorId| *member == self.me || engine.reachable.contains(member);
        // One that has left since the backup will not come.
        let era = self.network.newest_era();
        let has_everyone =
            engine.committee.iter().filter(|it| era.members.contains(it)).all(is_here);
        now < self.started
            + if has_everyone { timers::PEERS_FIRST } else { timers::ABSENT_MEMBERS_FIRST }
    }

    /// The network is from before founders had to choose witnesses, and neither its log nor this validator's files name
    /// any, or opt out.
    fn lacks_witness_choice(&self, chain: &Chain) -> bool {
        !had_to_choose_witnesses(self.network.genesis()) && !chain.has_witness_choice()
    }

    /// It was not a member in the era before, so witnesses may not have learnt its address.
    fn is_newcomer(&self) -> bool {
        let era = self.network.newest_era();
        let before = self.network.era_at(EraNumber(era.number.0.saturating_sub(1)));
        before.into_iter().chain([era]).any(|era| !era.members.contains(&self.me))
    }

    fn furthest_head(&self) -> Option<&Head> {
        self.hearing.remembered.head.as_ref().map(Certified::unverified)
    }
}

impl View<'_> {
    pub fn is_stalled(&self) -> bool {
        self.since_last_block > timers::STALLED_AFTER
    }

    fn is_hopeless(&self) -> bool {
        self.since_last_block > timers::HOPELESS_AFTER && self.is_admitted
    }
}

#[cfg(test)]
mod tests {
    use tollgate_engine::Committee;
    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::{Digest, Genesis, SecretKey, Timestamp, Version};

    use super::*;
    use crate::head::appointment::{HeadState, WitnessChoice};
    use crate::recovery::hearing::Prior;
    use crate::storage::disk::MemoryDisk;

    const COLD: Standstill = Standstill {
        lasted: Duration::from_secs(6),
        is_cold: true,
        has_everyone: false,
        voters: 0,
        max_faults: 1,
    };

    struct Scene {
        recovery: Recovery,
        engine: Status,
        chain: Chain,
        now: Duration,
    }

    fn witnesses(numbers: std::ops::Range<u8>) -> Witnesses {
        let ids = numbers.map(|number| SecretKey::from_seed([number; 32]).id());
        Vec::from_iter(ids).try_into().unwrap()
    }

    /// A founder at block 100, whose plan named these witnesses.
    fn after_a_power_cut(founding: Witnesses) -> Scene {
        let network = Authority::default().network().clone();
        let hearing = Hearing::open(Prior::default(), &network, &MemoryDisk::default());
        let me = network.genesis().validators[0];
        let choice = WitnessChoice { founding, configured: None };
        Scene {
            recovery: Recovery::new(network, me, hearing, None, Duration::ZERO),
            engine: Status {
                acknowledged: 100,
                finalized: 100,
                standstill: Some(COLD),
                ..Status::default()
            },
            chain: Chain::new(choice, HeadState::default(), (Timestamp(0), None), Duration::ZERO),
            now: COLD.lasted,
        }
    }

    impl Scene {
        fn phase(&self) -> Phase {
            let Self { recovery, engine, chain, now } = self;
            let view = View { now: *now, engine, chain, since_last_block: *now, is_admitted: true };
            recovery.phase(view, Files::default())
        }

        fn ask_witnesses(&mut self, is_executing: bool) -> Option<u64> {
            let Self { recovery, engine, chain, now } = self;
            let view = View { now: *now, engine, chain, since_last_block: *now, is_admitted: true };
            recovery.ask_witnesses(view, is_executing)
        }

        fn standing(&self) -> Standing {
            self.phase().standing()
        }

        fn votes(&self) -> bool {
            self.standing().may_vote()
        }

        fn hear(&mut self, witnesses: &Witnesses) {
            self.recovery.hearing.heard.extend(witnesses.iter().map(|it| (it, Memory::UpTo(0))));
        }

        fn run(&mut self) {
            self.engine = Status { has_rejoined: true, caught_up: true, ..self.engine.clone() };
        }
    }

    #[test]
    fn a_cold_start_listens_for_a_moment_and_waits_for_its_witnesses_for_ever() {
        let votes = |named, heard, lasted| {
            let mut scene = after_a_power_cut(witnesses(0..named));
            scene.hear(&witnesses(0..heard));
            scene.engine.standstill = Some(Standstill { lasted, ..COLD });
            scene.votes()
        };
        for (named, heard) in [(0, 0), (4, 3)] {
            assert!(
                !votes(named, heard, Duration::from_secs(4)) && votes(named, heard, COLD.lasted)
            );
        }
        assert!(!votes(4, 2, Duration::from_secs(365 * 86_400)));
    }

    #[test]
    fn a_network_that_never_chose_witnesses_gets_no_vote_and_is_refused_at_the_end_of_its_log() {
        let halted = || {
            let mut scene = after_a_power_cut(Witnesses::default());
            let genesis = scene.recovery.network.genesis().clone();
            scene.recovery.network =
                Network::new(Genesis { version: Version::THIRD, ..genesis }).unwrap();
            scene
        };
        let [mut running, mut behind, mut old] = [(); 3].map(|()| halted());
        running.run();
        for at_the_end in [halted(), running] {
            assert_eq!(at_the_end.standing(), Standing::NeedsWitnesses);
        }
        assert!(!Standing::NeedsWitnesses.may_vote());
        behind.engine.finalized = 101;
        assert_eq!(behind.standing(), Standing::CatchingUp);
        old.recovery.hearing.see_shown(101);
        assert_eq!(old.standing(), Standing::RolledBack);
    }

    #[test]
    fn a_newcomer_that_no_witness_knows_joins_members_that_have_heard_them() {
        let joins = |is_newcomer, voters| {
            let mut scene = after_a_power_cut(witnesses(0..4));
            if is_newcomer {
                scene.recovery.me = SecretKey::from_seed([99; 32]).id();
            }
            scene.engine.standstill = Some(Standstill { voters, ..COLD });
            scene.votes()
        };
        assert!(joins(true, 2) && !joins(true, 1) && !joins(false, 2));
    }

    #[test]
    fn a_later_head_stops_only_a_quorum_that_has_started_afresh() {
        let mut scene = after_a_power_cut(Witnesses::default());
        scene.recovery.hearing.see_shown(101);
        assert_eq!(scene.standing(), Standing::RolledBack);
        scene.engine.standstill = Some(Standstill { is_cold: false, ..COLD });
        assert!(scene.votes());
        scene.engine = Status { standstill: Some(COLD), has_rejoined: true, ..scene.engine };
        assert!(scene.votes());
    }

    #[test]
    fn without_cosignatures_only_those_who_name_other_witnesses_vote() {
        let unwitnessed = |configured| {
            let mut scene = after_a_power_cut(witnesses(0..4));
            let mut state = HeadState::default();
            let choice = WitnessChoice { founding: witnesses(0..4), configured };
            scene.chain = Chain::new(choice, state.clone(), (Timestamp(0), None), Duration::ZERO);
            let me = scene.recovery.me;
            state.advance(
                Digest::ZERO,
                Some((me, witnesses(0..4))),
                &Committee::new(&[me]).unwrap(),
            );
            scene.chain.push(Digest::ZERO, state, (Timestamp(0), None), Duration::ZERO);
            scene.now = 2 * timers::UNWITNESSED_AFTER;
            scene.run();
            scene
        };
        assert!(!unwitnessed(None).votes());
        let reappointing = unwitnessed(Some(witnesses(4..8)));
        assert!(reappointing.votes() && reappointing.phase().problem().is_some());
    }

    #[test]
    fn a_replay_that_is_slow_or_waits_for_pledges_tells_witnesses_of_no_rollback() {
        let mut scene = after_a_power_cut(witnesses(0..4));
        scene.engine.finalized = 200;
        assert_eq!(scene.ask_witnesses(true), None);
        scene.recovery.inflow.pause_replay_until(scene.now);
        assert_eq!(scene.ask_witnesses(false), None);
        scene.now += timers::OWN_LOG_FIRST;
        assert_eq!(scene.ask_witnesses(false), Some(101), "it may lack that block's batches");
    }

    #[test]
    fn a_validator_that_is_fetching_a_snapshot_raises_no_alarm_unless_peers_lack_part_of_it() {
        let mut scene = after_a_power_cut(witnesses(0..4));
        scene.recovery.hearing.see_height(500);
        assert_eq!(scene.ask_witnesses(false), Some(101));
        scene.recovery.inflow.begin_snapshot(500);
        scene.now = 2 * timers::HOPELESS_AFTER;
        assert_eq!(scene.ask_witnesses(false), None);
        assert_eq!(scene.phase(), Phase::Fetching(Source::Peers));
        scene.recovery.inflow.lack_snapshot();
        scene.recovery.inflow.end_snapshot(scene.now);
        scene.recovery.inflow.begin_snapshot(500);
        assert_eq!(scene.ask_witnesses(false), Some(101));
        assert_eq!(scene.standing(), Standing::RolledBack);
    }

    #[test]
    fn copies_are_overdue_only_when_no_witness_gets_further_with_them() {
        let mut scene = after_a_power_cut(witnesses(0..4));
        scene.recovery.hearing.see_height(500);
        scene.ask_witnesses(false);
        let mut after_piece = |offset: u64| {
            scene.now += 2 * timers::COPIES_OVERDUE;
            scene.recovery.hear_piece(WitnessId([1; 32]), offset << 16, scene.now);
            scene.phase()
        };
        assert_eq!([1, 2, 3].map(&mut after_piece), [Phase::Fetching(Source::Witnesses); 3]);
        assert_eq!(after_piece(1), Phase::NeedsOperator(Reason::NoCopy(101)));
    }

    #[test]
    fn a_log_that_has_stood_still_for_a_minute_names_the_way_out_and_keeps_its_standing() {
        let [halted, mut stalled, mut behind, mut old] =
            [(); 4].map(|()| after_a_power_cut(Witnesses::default()));
        stalled.run();
        behind.engine.finalized = 101;
        old.recovery.hearing.see_height(101);
        for mut scene in [halted, stalled, behind, old] {
            let standing = scene.standing();
            assert!(!matches!(scene.phase(), Phase::NeedsOperator(_)));
            scene.now = 2 * timers::HOPELESS_AFTER;
            assert_eq!(scene.phase(), Phase::NeedsOperator(Reason::Stuck(standing)));
            assert!(scene.phase().problem().unwrap().contains("tollgate validator export"));
        }
    }
}
