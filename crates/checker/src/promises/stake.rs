//! An honest party never loses stake. A bond may go home once its owner has asked to leave, and
//! may not shrink in any other way.

use tollgate_protocol::Bond;

use super::Violations;
use crate::Breach;
use crate::history::History;

pub(super) fn check(history: &History, violations: &mut Violations) {
    for (&account, heights) in &history.accounts {
        if history.dishonest.contains(&account.key()) {
            continue;
        }
        for (before, (height, after)) in heights.values().zip(heights.iter().skip(1)) {
            for &Bond { role, stake, returns, .. } in &before.bonds {
                let left = returns.is_some() || history.unbonded.contains(&(account, role));
                let now = after.bonds.iter().find(|bond| bond.role == role).map(|bond| bond.stake);
                if now.map_or(!left, |now| now < stake) {
                    let was = stake.0;
                    let now = now.unwrap_or_default().0;
                    let detail = format_args!(
                        "{account:.12} had {was} at stake as {role:?}, and {now} at height {height}"
                    );
                    violations.add(Breach::LostStake, detail);
                }
            }
        }
    }
}
