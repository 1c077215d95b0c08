//! Checking a queue's next transactions together, and sealing those that pass into a batch.

use tollgate_protocol::{
    Body, Checked, Digest, Network, Refusal, Transaction, ValidatorId, Verified,
};

use crate::admission::queue::{Class, Sender, Waiting};
use crate::wire::batch::Batch;

pub struct SealedBatch {
    pub batch: Batch,
    /// The batch's transactions.
    pub admitted: Vec<Verified<Checked>>,
    pub offences: Vec<Offence>,
    pub demoted: Vec<Waiting>,
    /// Those that came in a peer's batch while they were being checked, each with that batch.
    pub overtaken: Vec<(Digest, Waiting)>,
}

/// A transaction with a forgery in it.
#[derive(Debug, PartialEq, Eq)]
pub struct Offence {
    pub digest: Digest,
    /// Nobody, if it was the name of a bonded sender that was forged.
    pub culprit: Option<Sender>,
    pub verdict: Verdict,
}

/// What becomes of a transaction with a forgery in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// For the sake of its good receipts.
    Admitted,
    /// It has good receipts, but every other validator would have to pick them out singly, at six
    /// times the usual cost. So it goes to the penalised queue.
    Demoted,
    Refused(Refusal),
}

/// A `strict` validator expects unproven senders to be forged, and keeps them from spoiling the batch.
/// `carrier` names the peer's batch that will bring a transaction into the log, if there is one.
pub fn seal(
    network: &Network,
    origin: ValidatorId,
    height: u64,
    class: Class,
    taken: Vec<Waiting>,
    strict: bool,
    carrier: impl Fn(Digest) -> Option<Digest>,
) -> SealedBatch {
    let mut offences = Vec::new();
    let mut candidates = Vec::new();
    let mut transactions = Vec::new();
    for waiting in taken {
        let transaction = borsh::from_slice(&waiting.encoded).expect("it was encoded here");
        if strict && waiting.unproven && !is_authentic(network, &transaction) {
            let verdict = Verdict::Refused(Refusal::BadSignature);
            offences.push(Offence { digest: waiting.digest, culprit: None, verdict });
        } else {
            transactions.push(transaction);
            candidates.push(waiting);
        }
    }
    let mut kept = Vec::new();
    let mut demoted = Vec::new();
    let mut overtaken = Vec::new();
    let mut admitted = Vec::new();
    for (checked, waiting) in
        Transaction::check_all(network, transactions).into_iter().zip(candidates)
    {
        let offence = judge(&checked, &waiting, class, strict);
        if offence.is_none()
            && !waiting.was_parked
            && let Some(batch) = carrier(waiting.digest)
        {
            overtaken.push((batch, Waiting { was_parked: true, ..waiting }));
            continue;
        }
        match offence.as_ref().map_or(Verdict::Admitted, |offence| offence.verdict) {
            Verdict::Admitted => {
                kept.push(waiting.encoded);
                admitted.push(checked);
            }
            Verdict::Demoted => demoted.push(waiting),
            Verdict::Refused(_) => {}
        }
        offences.extend(offence);
    }
    SealedBatch { batch: Batch::new(origin, height, &kept), admitted, offences, demoted, overtaken }
}

/// Whether claims or reports were signed by the key that they name.
pub fn is_authentic(network: &Network, transaction: &Transaction) -> bool {
    match transaction {
        Transaction::Claims(claims) => claims.verify(network.id()).is_ok(),
        Transaction::Reports(reports) => reports.verify(network.id()).is_ok(),
        Transaction::Census(report) => report.verify(network.id()).is_ok(),
        _ => false,
    }
}

fn judge(checked: &Checked, waiting: &Waiting, class: Class, strict: bool) -> Option<Offence> {
    let digest = checked.digest;
    let sender = Some(waiting.sender);
    match &checked.body {
        Err(refusal) => {
            let culprit = sender.filter(|_| strict || !waiting.unproven);
            Some(Offence { digest, culprit, verdict: Verdict::Refused(*refusal) })
        }
        Ok(Body::Claims { receipts, close, .. }) if receipts.iter().any(Option::is_none) => {
            let verdict = if close.is_empty() && receipts.iter().all(Option::is_none) {
                Verdict::Refused(Refusal::BadSignature)
            } else if class == Class::Staked {
                Verdict::Demoted
            } else {
                Verdict::Admitted
            };
            Some(Offence { digest, culprit: sender, verdict })
        }
        Ok(_) => None,
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::{
        ByteCount, Claims, NetworkId, Query, Receipt, SecretKey, Signed, codec,
    };

    use super::*;
    use crate::mempool::validity;

    fn check(network: &Network, batch: &Batch) -> Option<Vec<Verified<Checked>>> {
        validity::check(network, &[(batch, false)]).remove(0)
    }

    #[test]
    fn what_a_peer_has_sealed_meanwhile_is_left_out_but_only_once() {
        let authority = Authority::default();
        let query = Transaction::query(Query::Accounts(Vec::new()));
        let waiting =
            Waiting::new(&query, codec::encode(&query), query.digest(), Sender::Validator);
        let seal = |taken| {
            let origin = ValidatorId([0; 32]);
            seal(authority.network(), origin, 0, Class::Staked, taken, false, |_| {
                Some(Digest::ZERO)
            })
        };
        let first = seal(vec![waiting]);
        assert!(first.batch.contents().is_empty() && first.admitted.is_empty());
        let second = seal(first.overtaken.into_iter().map(|(_, waiting)| waiting).collect());
        assert_eq!(second.batch.contents(), [query.digest()]);
    }

    #[test]
    fn a_relay_is_blamed_for_forgeries_that_it_signed_and_not_for_those_in_its_name() {
        let authority = Authority::default();
        let relay = SecretKey::generate();
        let network = authority.network();
        let sender = Sender::Staked(relay.public());
        let good = *Receipt::sign(network.id(), &SecretKey::generate(), ByteCount(1));
        let forged = Receipt { total: ByteCount(2), ..good };
        let waiting = |signed_for, receipts| {
            let claims = Claims { receipts, close: Vec::new() };
            let claims = Transaction::Claims(Signed::new(signed_for, &relay, claims));
            Waiting {
                unproven: true,
                ..Waiting::new(&claims, codec::encode(&claims), claims.digest(), sender)
            }
        };
        for strict in [false, true] {
            let taken = vec![
                waiting(NetworkId([0; 32]), vec![good]),
                waiting(network.id(), vec![forged]),
                waiting(network.id(), vec![forged, good]),
                waiting(network.id(), vec![good]),
            ];
            let passing = [taken[2].digest, taken[3].digest];
            let SealedBatch { batch, offences, .. } =
                seal(network, ValidatorId([0; 32]), 0, Class::Penalised, taken, strict, |_| None);
            assert_eq!(batch.contents(), passing);
            assert_eq!(check(network, &batch).unwrap().len(), 2);
            let verdicts: Vec<_> = offences
                .iter()
                .map(|offence| (offence.culprit, offence.verdict != Verdict::Admitted))
                .collect();
            assert_eq!(verdicts, [(None, true), (Some(sender), true), (Some(sender), false)]);
        }

        let mixed = vec![waiting(network.id(), vec![forged, good])];
        let sealed = seal(network, ValidatorId([0; 32]), 0, Class::Staked, mixed, false, |_| None);
        assert!(sealed.admitted.is_empty());
        assert_eq!(sealed.demoted.len(), 1);

        let made_of = |waiting: Waiting, count| {
            Batch::new(ValidatorId([0; 32]), 0, &vec![waiting.encoded; count])
        };
        assert!(check(network, &made_of(waiting(NetworkId([0; 32]), vec![good]), 1)).is_none());
        assert!(check(network, &made_of(waiting(network.id(), vec![good; 1024]), 4)).is_none());
    }
}
