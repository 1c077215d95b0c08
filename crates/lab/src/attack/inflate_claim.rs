//! Claims more than its link can carry, and otherwise does its best.

use super::{Posture, Sight};
use crate::scenario::Claim;

pub(super) fn posture(honest: Posture, claim: Claim, sight: Sight) -> Posture {
    let (least, most) = sight.form.claims_mbps();
    let claim_mbps = match claim {
        Claim::Max => most,
        Claim::Mbps(mbps) => mbps.max(least),
    };
    Posture { claim_mbps, ..honest }
}
