//! Members of a team that have finished their shares of a pull take over what a partner is not fetching.
//!
//! The pull's allowance covers its bytes once, so the partner can no longer be paid for what is taken from it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tollgate_protocol::ByteCount;

use super::Account;

/// The partners' shares of one pull.
#[derive(Default)]
pub struct Takeover(Mutex<Vec<Share>>);

struct Share {
    asked: ByteCount,
    /// Less what has been taken over.
    kept: ByteCount,
    /// With what had been signed before the pull. A partner that never connected has none.
    account: Option<(Arc<Account>, ByteCount)>,
}

impl Takeover {
    /// Notes that a partner is about to be asked for so much.
    pub fn add(&mut self, asked: ByteCount, account: Option<Arc<Account>>) {
        let account = account.map(|account| (account.clone(), account.signed()));
        self.0.get_mut().push(Share { asked, kept: asked, account });
    }

    /// Takes up to what is `wanted` from partners that will not fetch 3/4 of their shares at their present pace.
    pub fn take(&self, wanted: ByteCount, elapsed: Duration, window: Duration) -> ByteCount {
        let mut taken = ByteCount::ZERO;
        for Share { asked, kept, account } in self.0.lock().iter_mut() {
            let paid = account.as_ref().map(|(account, before)| account.signed() - *before);
            let at_end =
                (paid.unwrap_or_default().0 as f64 * window.div_duration_f64(elapsed)) as u64;
            if at_end >= asked.0 / 4 * 3 {
                continue;
            }
            let part = kept.saturating_sub(ByteCount(at_end + at_end / 8)).min(wanted - taken);
            *kept -= part;
            taken += part;
            if let Some((account, _)) = account {
                account.lower(part);
            }
        }
        taken
    }
}
