//! A witness's say in a restart. Its operator asks for that by giving it the restart's network file.

use std::path::Path;

use tollgate_platform::files::{self, FileError};
use tollgate_protocol::{Digest, Era, EraNumber, EraProof, Network, NetworkId, SecretKey};

use crate::StartError;
use crate::journal::{self, Journal};

/// Has the digests of the last era that it helped to end, and of the restart that it approved.
const FILE: &str = "approved";
/// Is there until a validator is shown that approval. Until then the witness may approve another restart instead.
const UNSHOWN: &str = "approved-unshown";
/// Its next name. Unlike a deletion, a renaming is synced.
const SHOWN: &str = "approved-shown";
const FORMAT: u32 = 1;

/// The restart that its network file names, with this witness's approval, if that is needed and deserved.
///
/// It approves one restart of an era, and then serves that era no more.
pub fn approve(
    data: &Path,
    network: &Network,
    key: &SecretKey,
) -> Result<Option<EraProof>, StartError> {
    let path = data.join(FILE);
    let approved: Option<(Digest, Digest)> = files::load(&path, FORMAT)?;
    let is_ended = |(ended, _): (Digest, Digest)| {
        network.number_of(ended).is_some_and(|ended| ended >= network.origin().number)
    };
    if approved.is_some_and(is_ended) {
        return Err(StartError::EndedLog);
    }
    let Some((last, mut proof)) = last_restart(network) else { return Ok(None) };
    let has_cosigned = Journal::open(data, network.log())?.1.head().is_some();
    for restarted in network.lossless_restarts() {
        ensure_nothing_is_undone(data, network, &restarted, has_cosigned)?;
    }
    let missing = proof.missing_approvals(network.id(), &last);
    if !last.witnesses.contains(key.id()) || missing.witnesses == 0 {
        return Ok(None);
    }
    let restart = (proof.era.previous, proof.era.digest());
    let unshown = data.join(UNSHOWN);
    let approved = approved.filter(|earlier| *earlier == restart || !unshown.exists());
    let objection = if missing.members > 0 {
        "too few of the last validators have approved it"
    } else if approved.is_some_and(|earlier| earlier.0 == restart.0 && earlier != restart) {
        "it has approved another"
    } else if hides_a_loss(data, network, &proof.era)? {
        "it begins before this witness's head, and declares no loss"
    } else {
        files::save(&path, FORMAT, &restart)?;
        if approved != Some(restart) {
            files::write(&unshown, &[])?;
        }
        proof.approvals.push(proof.era.approve(network.id(), key));
        tracing::info!(era = %proof.era.number, "approving the restart");
        return Ok(Some(proof));
    };
    tracing::error!(
        "this witness does not approve the restart, since {objection}; nodes may need its network file"
    );
    Ok(None)
}

/// Binds the witness to its approval, which must come before anyone is shown that. It blocks.
pub fn commit(data: &Path) -> std::io::Result<()> {
    match files::rename(&data.join(UNSHOWN), &data.join(SHOWN)) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        renamed => renamed,
    }
}

/// Fails if the restart that began a log undoes blocks that this witness has cosigned, and that may have been confirmed.
fn ensure_nothing_is_undone(
    data: &Path,
    network: &Network,
    restarted: &Network,
    has_cosigned_since: bool,
) -> Result<(), StartError> {
    let Some((last, proof)) = last_restart(restarted) else { return Ok(()) };
    if let Some(height) = rival_height(data, network, restarted.origin().number)? {
        return Err(StartError::RivalLog(height));
    }
    // Once a quorum has approved or the new log runs, what only this witness has was never confirmed.
    let missing = proof.missing_approvals(restarted.id(), &last);
    let is_approved = !last.witnesses.is_empty() && missing.witnesses == 0;
    if !is_approved && !has_cosigned_since && hides_a_loss(data, restarted, &proof.era)? {
        return Err(StartError::ShortRestart(proof.era.start.height));
    }
    Ok(())
}

/// The era before the present log, and that log's first.
fn last_restart(network: &Network) -> Option<(std::sync::Arc<Era>, EraProof)> {
    let last = network.era_at(EraNumber(network.origin().number.0.checked_sub(1)?))?;
    let proof = network.eras_after(last.number).into_iter().next()?;
    Some((last, proof))
}

/// How far it has cosigned a log that this network passes over, from the era `first` on.
fn rival_height(
    data: &Path,
    network: &Network,
    first: EraNumber,
) -> Result<Option<u64>, FileError> {
    let logs = std::iter::successors(Some(network.clone()), Network::before_restart);
    let others = journal::last_of_other_logs(data, &Vec::from_iter(logs.map(|it| it.log())))?;
    let rivals = others.iter().filter(|entry| entry.head.era() >= first);
    Ok(rivals.map(|entry| entry.height()).max())
}

fn hides_a_loss(data: &Path, network: &Network, era: &Era) -> Result<bool, FileError> {
    let earlier = (0..era.number.0).rev().filter_map(|number| network.era_at(EraNumber(number)));
    let mut restarts = earlier.filter(|earlier| earlier.restart.is_some());
    let log = restarts.next().map_or(network.genesis_hash(), |first| NetworkId(first.digest().0));
    let (_, record) = Journal::open(data, log)?;
    let is_short = record.head().is_some_and(|head| head.height() > era.start.height);
    Ok(is_short && era.restart.is_none_or(|restart| restart.lost.is_none()))
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::{Ancestry, Boundary, Certified, Head, Loss, Restart, Timestamp};

    use super::*;
    use crate::record::Entry;

    fn key(number: u8) -> SecretKey {
        SecretKey::from_seed([number; 32])
    }

    /// Era 1 has one member and one witness, whose head is at block 100.
    fn stopped(data: &Path) -> Network {
        let validators = Authority::default();
        let mut first = validators.next_era(Boundary::ORIGIN);
        first.era.members = vec![key(1).id()];
        first.era.witnesses = vec![key(2).id()].try_into().unwrap();
        let ancestry = Ancestry { height: 100, chain: Digest::ZERO };
        let head =
            Head { ancestry, time: Timestamp(0), settled: None, witnesses: Default::default() };
        let entry = Entry { head: validators.certify(head), copies: Vec::new() };
        Journal::open(data, validators.network().log()).unwrap().0.append(&[entry]).unwrap();
        Network::with_eras(validators.network().genesis().clone(), &[first]).unwrap()
    }

    /// The network file of a restart from this height, which the member has approved.
    fn restarted(old: &Network, height: u64, lost: Option<Loss>) -> Network {
        let last = old.newest_era();
        let era = Era {
            number: last.number.next(),
            previous: last.digest(),
            start: Boundary { height, ..Boundary::ORIGIN },
            restart: Some(Restart { handover: Digest::ZERO, lost }),
            ..Era::clone(&last)
        };
        let approvals = vec![era.approve(old.id(), &key(1))];
        let mut eras = old.saved_eras().proofs;
        eras.push(EraProof { era, certificate: None, approvals });
        Network::with_eras(old.genesis().clone(), &eras).unwrap()
    }

    /// Whether a node of the old network follows such a restart, once the witness has seen its file and a validator.
    fn is_followed(data: &Path, old: &Network, height: u64, lost: Option<Loss>) -> bool {
        let file = restarted(old, height, lost);
        let mut eras = file.saved_eras().proofs;
        let approved = approve(data, &file, &key(2));
        let is_refused = matches!(approved, Err(StartError::ShortRestart(_)));
        assert_eq!(is_refused, height < 100 && lost.is_none(), "it would cosign a short restart");
        if !is_refused {
            eras.extend(approved.unwrap());
            commit(data).unwrap();
        }
        let node = old.detached();
        node.follow(&eras);
        node.log() == file.log()
    }

    #[test]
    fn a_witness_approves_one_restart_that_hides_no_loss_and_then_refuses_the_old_log() {
        let folder = tempfile::tempdir().unwrap();
        let data = folder.path();
        let old = stopped(data);
        assert!(!is_followed(data, &old, 99, None));
        assert!(matches!(approve(data, &old, &key(2)), Ok(None)));
        let lost = Some(Loss { height: 100, time: Timestamp(0), settled: None });
        assert!(is_followed(data, &old, 99, lost));
        assert!(is_followed(data, &old, 99, lost), "it must say so again after a crash");
        assert!(!is_followed(data, &old, 100, None));
        assert!(matches!(approve(data, &old, &key(2)), Err(StartError::EndedLog)));
    }

    #[test]
    fn an_approval_that_no_validator_was_shown_gives_way_to_a_repeated_ceremony() {
        let folder = tempfile::tempdir().unwrap();
        let data = folder.path();
        let old = stopped(data);
        assert!(approve(data, &restarted(&old, 101, None), &key(2)).unwrap().is_some());
        assert!(is_followed(data, &old, 100, None));
        assert!(approve(data, &restarted(&old, 100, None), &key(2)).unwrap().is_some());
        assert!(!is_followed(data, &old, 101, None));
    }

    #[test]
    fn a_short_restart_is_still_refused_behind_a_second_restart_from_its_unused_log() {
        let folder = tempfile::tempdir().unwrap();
        let mut network = stopped(folder.path());
        for height in [99, 0] {
            let last = network.newest_era();
            let era = Era {
                number: last.number.next(),
                previous: last.digest(),
                start: Boundary { height, ..Boundary::ORIGIN },
                restart: Some(Restart { handover: Digest::ZERO, lost: None }),
                ..Era::clone(&last)
            };
            let mut eras = network.saved_eras().proofs;
            eras.push(EraProof { era, certificate: None, approvals: Vec::new() });
            network = Network::with_eras(network.genesis().clone(), &eras).unwrap();
            let refusal = approve(folder.path(), &network, &key(2));
            assert!(matches!(refusal, Err(StartError::ShortRestart(99))));
        }
    }

    #[test]
    fn a_witness_that_has_cosigned_one_restart_runs_on_a_rival_only_if_that_declares_a_loss() {
        let folder = tempfile::tempdir().unwrap();
        let data = folder.path();
        let old = stopped(data);
        let restarted = |handover, lost| {
            let last = old.newest_era();
            let era = Era {
                number: last.number.next(),
                previous: last.digest(),
                start: Boundary { height: 100, ..Boundary::ORIGIN },
                restart: Some(Restart { handover: Digest([handover; 32]), lost }),
                ..Era::clone(&last)
            };
            let mut eras = old.saved_eras().proofs;
            eras.push(EraProof { era, certificate: None, approvals: Vec::new() });
            Network::with_eras(old.genesis().clone(), &eras).unwrap()
        };
        let [first, rival] = [1, 2].map(|handover| restarted(handover, None));
        assert!(approve(data, &rival, &key(2)).is_ok());

        let ancestry = Ancestry { height: 7, chain: Digest::ZERO };
        let head =
            Head { ancestry, time: Timestamp(0), settled: None, witnesses: Default::default() };
        let signature = Authority::default().certify(head.clone()).signature();
        let entry =
            Entry { head: Certified::in_era(first.era(), head, signature), copies: Vec::new() };
        Journal::open(data, first.log()).unwrap().0.append(&[entry]).unwrap();
        assert!(approve(data, &first, &key(2)).is_ok());
        assert!(matches!(approve(data, &rival, &key(2)), Err(StartError::RivalLog(7))));
        let declared = restarted(2, Some(Loss::unknown(&Boundary::ORIGIN)));
        assert!(approve(data, &declared, &key(2)).is_ok());
    }
}
