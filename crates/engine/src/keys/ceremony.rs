//! The founding ceremony: the first round of dealing, before there is a log to agree through.
//!
//! Without a log it takes every founder. Each deals to all, publishes its dealing once all have
//! accepted, and then says what the dealings that it has seen come to. It ends when all say the same.
//! A liar can spoil a ceremony, which is then held again, but can neither learn a key nor leave two
//! honest founders with different ones.
//!
//! Founders keep sending each other all that they have to say, so nothing lost needs repair.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_runtime::{Runner, tokio as runtime};
use tollgate_protocol::{Approval, Digest, Endpoint, SecretKey, ValidatorId, codec};

use super::dealer::Dealer;
use super::round::{Acceptance, Offer};
use super::{BadFounding, Dealing, Dealings, Founding, Round};
use crate::monotonic::Monotonic;
use crate::net::{PreAuth, Queue, Topic, tcp};
use crate::{TokioHost, Watch};

const SPEAK_EVERY: Duration = Duration::from_millis(250);
/// How long a founder that has finished stays, in case its last word was lost.
const LINGER: Duration = Duration::from_secs(5);

/// One founder's part in a ceremony.
pub struct Ceremony {
    identity: SecretKey,
    terms: Digest,
    round: Round,
    dealer: Option<Dealer>,
    /// The offer that each dealer made here last, and the answer to it.
    accepted: BTreeMap<ValidatorId, (Digest, Acceptance)>,
    dealings: Dealings,
    /// What each founder said with its dealing.
    remarks: BTreeMap<ValidatorId, Vec<u8>>,
    approver: Option<Approver>,
    outcome: Option<(Founding, Digest)>,
    verdicts: BTreeMap<ValidatorId, (Digest, Option<Approval>)>,
    finished: BTreeSet<ValidatorId>,
}

/// Given the outcome and every founder's remark, it signs the era that they come to, or says why it will not go on.
pub type Approver =
    Box<dyn FnOnce(&Founding, &[Vec<u8>]) -> Result<Option<Approval>, String> + Send>;

/// What a ceremony came to. All but the approvals are the same for every founder.
pub struct Founded {
    /// The keys.
    pub founding: Founding,
    /// Every founder's remark.
    pub remarks: Vec<Vec<u8>>,
    /// What their [`Approver`]s signed. None is checked.
    pub approvals: Vec<Approval>,
}

/// All that one founder has to say to another.
#[derive(BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded)]
pub(crate) struct CeremonyMessage {
    offer: Option<Offer>,
    acceptance: Option<Acceptance>,
    dealing: Option<(Arc<Dealing>, Vec<u8>)>,
    verdict: Option<(Digest, Option<Approval>)>,
    finished: bool,
}

/// Why a ceremony founded nothing.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum CeremonyError {
    #[error(transparent)]
    Founders(#[from] BadFounding),
    #[error("this validator, {0}, is not one of the founders")]
    NotAFounder(ValidatorId),
    #[error("cannot listen for the other founders on {address}: {cause}")]
    Listen { address: SocketAddr, cause: std::io::Error },
    #[error("founder {0} restarted or lied, so everyone must start again")]
    Spoiled(ValidatorId),
    #[error("too few founders dealt soundly, so everyone must start again")]
    Unsound,
    #[error("{0}")]
    NotApproved(String),
    #[error("cannot note the ceremony's outcome: {0}")]
    Unrecorded(std::io::Error),
    #[error(
        "gave up waiting for {0:?}: check that they are running, reachable, and have the same plan"
    )]
    Absent(Vec<ValidatorId>),
}

impl Ceremony {
    /// `terms` is a hash of whatever else the founders must agree on. Those who differ never meet.
    pub fn new(
        identity: SecretKey,
        founders: &[ValidatorId],
        terms: Digest,
    ) -> Result<Self, CeremonyError> {
        let committee = Founding::committee(founders)?;
        let terms = Digest::of("tollgate/ceremony/1", &(terms, &committee));
        let round = Round::founding(terms, committee);
        let dealer = Dealer::new(&round, &identity, None, rand::random());
        let dealer = Some(dealer.ok_or(CeremonyError::NotAFounder(identity.id()))?);
        Ok(Self {
            remarks: BTreeMap::from([(identity.id(), Vec::new())]),
            approver: None,
            identity,
            terms,
            round,
            dealer,
            accepted: BTreeMap::new(),
            dealings: Dealings::new(),
            outcome: None,
            verdicts: BTreeMap::new(),
            finished: BTreeSet::new(),
        })
    }

    /// For a restart: tells the others something that the new era depends on, and approves that era.
    pub fn approving(mut self, remark: Vec<u8>, approver: Approver) -> Self {
        self.remarks.insert(self.identity.id(), remark);
        Self { approver: Some(approver), ..self }
    }

    /// Meets the other founders over TCP. It blocks, so call it outside any async runtime.
    ///
    /// `scratch` is a folder for the runtime's lock. `waiting` is told whom it is waiting for. `record` is given
    /// the outcome before any other founder can finish with it.
    pub fn hold(
        mut self,
        listen: SocketAddr,
        founders: &[Endpoint],
        scratch: &Path,
        timeout: Duration,
        record: impl FnOnce(&Founding) -> std::io::Result<()>,
        mut waiting: impl FnMut(&[ValidatorId]),
    ) -> Result<Founded, CeremonyError> {
        TcpListener::bind(listen)
            .map_err(|cause| CeremonyError::Listen { address: listen, cause })?;
        let me = self.identity.id();
        let others = founders.iter().filter(|founder| founder.id != me);
        let addresses =
            Watch::new(others.map(|founder| (founder.id, Some(founder.peers.clone()))).collect());
        let config = tcp::runtime_config().with_storage_directory(scratch);
        runtime::Runner::new(config).start(|context| async move {
            let inbox = Arc::new(Queue::new(Topic::Dealing.max_bytes()));
            let arrivals = inbox.clone();
            let receive = move |_, from, body| arrivals.push(from, body);
            let preauth = PreAuth::new(self.identity.clone(), self.terms.0, TokioHost::current());
            let context = Monotonic::new(context, preauth);
            let (wire, connections) =
                tcp::start(&context, &self.identity, &self.terms.0, listen, &addresses, receive);
            let mut connections = std::pin::pin!(connections);
            let mut record = Some(record);
            let mut deadline = Instant::now() + timeout;
            let mut ticks = tokio::time::interval(SPEAK_EVERY);
            let mut heard = BTreeSet::from([me]);
            loop {
                tokio::select! {
                    biased;
                    () = &mut connections => return Err(CeremonyError::Absent(self.awaited(&heard))),
                    _ = ticks.tick() => {}
                    inbound = inbox.pop() => {
                        heard.insert(inbound.peer);
                        inbound.decode().map_or(Ok(()), |turn| self.hear(inbound.peer, turn))?;
                        continue;
                    }
                }
                self.hear(me, self.turn(me))?;
                if let Some((founding, _)) = &self.outcome
                    && let Some(record) = record.take()
                {
                    record(founding).map_err(CeremonyError::Unrecorded)?;
                }
                for &founder in self.founders().iter().filter(|&&founder| founder != me) {
                    wire.send(Topic::Dealing, &[founder], codec::encode(&self.turn(founder)).into());
                }
                let now = Instant::now();
                match self.founding() {
                    Some(founding) if now > deadline || self.finished.len() == self.founders().len() => {
                        tokio::time::sleep(SPEAK_EVERY).await;
                        let approvals = self.verdicts.values().filter_map(|(_, approval)| *approval);
                        return Ok(Founded {
                            founding: founding.clone(),
                            remarks: self.remarks.values().cloned().collect(),
                            approvals: approvals.collect(),
                        });
                    }
                    Some(_) => deadline = deadline.min(now + LINGER),
                    None if now > deadline => return Err(CeremonyError::Absent(self.awaited(&heard))),
                    None => waiting(&self.awaited(&heard)),
                }
            }
        })
    }

    fn founders(&self) -> &[ValidatorId] {
        self.round.players().members()
    }

    fn turn(&self, to: ValidatorId) -> CeremonyMessage {
        let me = self.identity.id();
        let needs_answer = !self.dealings.contains_key(&to);
        CeremonyMessage {
            offer: self.dealer.as_ref().and_then(|dealer| dealer.offers().get(&to).cloned()),
            acceptance: self
                .accepted
                .get(&to)
                .filter(|_| needs_answer)
                .map(|accepted| accepted.1.clone()),
            dealing: self.dealings.get(&me).cloned().zip(self.remarks.get(&me).cloned()),
            verdict: self.verdicts.get(&me).copied(),
            finished: self.founding().is_some(),
        }
    }

    fn hear(&mut self, from: ValidatorId, turn: CeremonyMessage) -> Result<(), CeremonyError> {
        if self.founding().is_some() {
            // What is agreed cannot be spoiled any more.
            self.finished.extend(turn.finished.then_some(from));
            return Ok(());
        }
        if let Some(offer) = turn.offer {
            if self.dealings.contains_key(&from) {
                return Err(CeremonyError::Spoiled(from));
            }
            let digest = Digest::of("tollgate/offer/1", &offer);
            if self.accepted.get(&from).is_none_or(|(known, _)| *known != digest) {
                let acceptance = self.round.accept(&self.identity, from, &offer);
                self.accepted
                    .insert(from, (digest, acceptance.ok_or(CeremonyError::Spoiled(from))?));
            }
        }
        if let (Some(dealer), Some(acceptance)) = (&mut self.dealer, turn.acceptance) {
            dealer.receive(from, acceptance);
        }
        if let Some(dealer) = self.dealer.take_if(|dealer| dealer.offers().is_empty()) {
            self.dealings.insert(self.identity.id(), Arc::new(dealer.finish()));
        }
        if let Some((dealing, remark)) =
            turn.dealing.filter(|(dealing, _)| self.dealings.get(&from) != Some(dealing))
        {
            self.remarks.insert(from, remark);
            let sound = self.round.admits(from, &dealing);
            if !sound || self.dealings.insert(from, dealing).is_some() {
                return Err(CeremonyError::Spoiled(from));
            }
        }
        self.verdicts.extend(turn.verdict.map(|verdict| (from, verdict)));
        self.conclude()
    }

    fn conclude(&mut self) -> Result<(), CeremonyError> {
        if self.outcome.is_none() && self.dealings.len() == self.founders().len() {
            let founding = Founding::conclude(&self.round, &self.dealings);
            let founding = founding.ok_or(CeremonyError::Unsound)?;
            let remarks = Vec::from_iter(self.remarks.values().cloned());
            let verdict = Digest::of("tollgate/verdict/2", &(founding.to_bytes(), &remarks));
            let approval = self.approver.take().map(|approve| approve(&founding, &remarks));
            let approval = approval.transpose().map_err(CeremonyError::NotApproved)?.flatten();
            self.verdicts.insert(self.identity.id(), (verdict, approval));
            self.outcome = Some((founding, verdict));
        }
        let Some((_, ours)) = &self.outcome else { return Ok(()) };
        match self.verdicts.iter().find(|(_, (theirs, _))| theirs != ours) {
            Some((&dissenter, _)) => Err(CeremonyError::Spoiled(dissenter)),
            None => Ok(()),
        }
    }

    /// The outcome, once every founder has reached the same.
    fn founding(&self) -> Option<&Founding> {
        let (founding, _) = self.outcome.as_ref()?;
        (self.verdicts.len() == self.founders().len()).then_some(founding)
    }

    /// Those who were never heard from, or else those who have not given their verdict.
    fn awaited(&self, heard: &BTreeSet<ValidatorId>) -> Vec<ValidatorId> {
        let everyone = heard.len() == self.founders().len();
        let owes = |it: &&ValidatorId| {
            if everyone { !self.verdicts.contains_key(it) } else { !heard.contains(it) }
        };
        let others =
            self.founders().iter().filter(|&&founder| founder != self.identity.id::<ValidatorId>());
        let awaited: Vec<_> = others.clone().filter(owes).copied().collect();
        // With only its own verdict missing, it lacks the answers of those who have finished.
        if awaited.is_empty() && self.outcome.is_none() {
            others.copied().collect()
        } else {
            awaited
        }
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::bls12381::primitives::variant::MinSig;

    use super::*;

    fn founders() -> Vec<Ceremony> {
        let keys: Vec<_> = (0..4).map(|_| SecretKey::generate()).collect();
        let ids: Vec<_> = keys.iter().map(SecretKey::id).collect();
        keys.into_iter().map(|key| Ceremony::new(key, &ids, Digest::ZERO).unwrap()).collect()
    }

    fn restarted(founder: &Ceremony) -> Ceremony {
        Ceremony::new(founder.identity.clone(), founder.founders(), Digest::ZERO).unwrap()
    }

    fn tell(all: &mut [Ceremony], from: usize, to: usize) -> Result<(), CeremonyError> {
        let speaker = all[from].identity.id();
        let turn = all[from].turn(all[to].identity.id());
        all[to].hear(speaker, turn)
    }

    fn talk(all: &mut [Ceremony], among: &[usize], rounds: usize) -> Result<(), CeremonyError> {
        let pairs = among.iter().flat_map(|&from| among.iter().map(move |&to| (from, to)));
        (0..rounds).flat_map(|_| pairs.clone()).try_for_each(|(from, to)| tell(all, from, to))
    }

    #[test]
    fn founders_wait_for_a_late_one_and_all_open_their_shares_from_the_same_file() {
        let mut all = founders();
        talk(&mut all, &[0, 1, 2], 5).unwrap();
        assert!(all.iter().all(|founder| founder.founding().is_none()));
        talk(&mut all, &[0, 1, 2, 3], 5).unwrap();
        let file = all[0].founding().unwrap().to_bytes();
        for founder in &all {
            let founding = Founding::from_bytes(&file).unwrap();
            assert_eq!(founder.founding(), Some(&founding));
            let ring = founding.keys().open(&founder.identity);
            for (share, sharing) in ring.shares.unwrap().iter().zip(&ring.sharings) {
                let public = share.public::<MinSig>();
                assert_eq!(sharing.partial_public(share.index).unwrap(), public);
            }
        }
        assert!(all[0].founding().unwrap().keys().open(&SecretKey::generate()).shares.is_none());
    }

    #[test]
    fn a_founder_may_restart_until_it_has_published() {
        let mut all = founders();
        talk(&mut all, &[0, 1, 2], 2).unwrap();
        all[1] = restarted(&all[1]);
        talk(&mut all, &[0, 1, 2, 3], 6).unwrap();
        assert!(all.iter().all(|founder| founder.founding() == all[0].founding()));
        assert!(all[0].founding().is_some());
    }

    #[test]
    fn a_founder_that_restarts_after_the_others_have_finished_does_not_wait_for_itself() {
        let mut all = founders();
        talk(&mut all, &[0, 1, 2, 3], 6).unwrap();
        all[0] = restarted(&all[0]);
        talk(&mut all, &[0, 1, 2, 3], 3).unwrap();
        let awaited = all[0].awaited(&all[0].founders().iter().copied().collect());
        assert!(awaited.len() == 3 && !awaited.contains(&all[0].identity.id()), "{awaited:?}");
        let copied = all[1].founding().unwrap();
        assert!(copied.keys().open(&all[0].identity).shares.is_some());
    }

    #[test]
    fn a_founder_who_deals_twice_spoils_the_ceremony() {
        let mut all = founders();
        while !all[1].dealings.contains_key(&all[0].identity.id()) {
            talk(&mut all, &[0, 1, 2, 3], 1).unwrap();
        }
        all[0] = restarted(&all[0]);
        let liar = all[0].identity.id();
        assert!(matches!(tell(&mut all, 0, 1), Err(CeremonyError::Spoiled(who)) if who == liar));
    }

    #[test]
    fn a_dealing_that_drops_or_swaps_a_players_envelope_is_not_admitted() {
        let mut all = founders();
        talk(&mut all, &[0, 1, 2, 3], 3).unwrap();
        let [dealer, other, victim] = [0, 1, 2].map(|place| all[place].identity.id());
        let round = &all[0].round;
        let honest = Dealing::clone(&all[0].dealings[&dealer]);
        assert!(round.admits(dealer, &honest) && !round.admits(other, &honest));
        let mut cheating = honest;
        cheating.envelopes.remove(&victim);
        assert!(!round.admits(dealer, &cheating));
        cheating.envelopes.insert(victim, all[0].dealings[&other].envelopes[&victim].clone());
        assert!(!round.admits(dealer, &cheating));
    }

    #[test]
    fn a_founding_file_with_one_bit_changed_is_refused() {
        let mut file = Founding::among(&[SecretKey::generate()]).unwrap().to_bytes();
        let middle = file.len() / 2;
        file[middle] ^= 1;
        assert!(Founding::from_bytes(&file).is_err());
    }
}
