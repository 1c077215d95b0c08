//! What validators say and sign to end an epoch's grace.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_engine::Committee;
use tollgate_ledger::Closing;
use tollgate_protocol::{Epoch, Signed, Statement, Timestamp, ValidatorId};

/// A validator's statement that the claims which came in time for an epoch are in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Drained {
    /// Which epoch.
    pub epoch: Epoch,
    /// Its end. The statement is void if an outage postpones that.
    pub end: Timestamp,
}

/// Where a validator stands in a grace.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Word {
    /// It still takes claims, or holds some that came in time.
    Waiting(Drained),
    /// All that came to it in time are executed.
    Clear(Drained),
    /// It waits for no other validator either.
    Signed(Signed<Drained>),
}

impl Statement for Drained {
    const DOMAIN: &'static str = "tollgate/drained/1";
}

impl From<Closing> for Drained {
    fn from(Closing { epoch, end, .. }: Closing) -> Self {
        Self { epoch, end }
    }
}

impl Drained {
    /// Whether a quorum has made this statement, given signatures that have been checked.
    pub fn has_quorum(self, signatures: &[Signed<Self>], committee: &Committee) -> bool {
        let agreeing = signatures.iter().filter(|signed| *signed.unverified() == self);
        let signers = BTreeSet::<ValidatorId>::from_iter(agreeing.map(Signed::signer));
        signers.into_iter().filter(|&signer| committee.contains(signer)).count()
            >= committee.quorum()
    }
}

impl Word {
    /// The grace that it is about.
    pub fn subject(&self) -> Drained {
        match self {
            Self::Waiting(of) | Self::Clear(of) => *of,
            Self::Signed(signed) => *signed.unverified(),
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{NetworkId, SecretKey};

    use super::*;

    #[test]
    fn repeats_strangers_and_words_about_another_end_make_no_quorum() {
        let key = |number| SecretKey::from_seed([number; 32]);
        let committee = Committee::new(&[0, 1, 2, 3].map(|number| key(number).id())).unwrap();
        let of = Drained { epoch: Epoch(1), end: Timestamp(5) };
        let with_third = |number, said| {
            let sign = |(number, said)| Signed::new(NetworkId([0; 32]), &key(number), said);
            of.has_quorum(&[(0, of), (1, of), (number, said)].map(sign), &committee)
        };
        assert!(with_third(2, of));
        assert!(!with_third(1, of) && !with_third(4, of));
        assert!(!with_third(2, Drained { end: Timestamp(4), ..of }));
    }
}
