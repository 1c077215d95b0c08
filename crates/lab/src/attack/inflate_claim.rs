//! Claims more than its link can carry, and otherwise does its best.

use super::{RelayView, Strategy};
use crate::scenario::Claim;

pub(super) fn strategy(honest: Strategy, claim: Claim, view: RelayView) -> Strategy {
    let (least, most) = view.form.claims_mbps();
    let claim_mbps = match claim {
        Claim::Max => most,
        Claim::Mbps(mbps) => mbps.max(least),
    };
    Strategy { claim_mbps, ..honest }
}
