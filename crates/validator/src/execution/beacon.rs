//! The beacon that draws each epoch's committees.
//!
//! It is signed only once the ledger has frozen the roster, so nobody can know it while they can
//! still change who is drawn. Every validator then submits it, so no one of them can hold it back.
//! It works out the roster and the draw beside the log first, so that no block waits for either.

use std::sync::Arc;
use std::time::Duration;

use tollgate_engine::{Priority, Watch};
use tollgate_ledger::Lazy;
use tollgate_protocol::{Beacon, DrawProof, Epoch, Transaction};

use crate::admission::service::Admission;
use crate::context::Context;

const RETRY: Duration = Duration::from_millis(500);

pub struct Draws {
    state: Watch<State>,
}

#[derive(Default)]
struct State {
    /// Of the oldest epoch that is not settled.
    current: Option<Arc<DrawProof>>,
    /// While the roster is being worked out.
    coming: Option<Lazy<Beacon>>,
    awaited: Option<Beacon>,
    /// How often the ledger has changed the above.
    changes: u64,
}

impl Draws {
    pub fn start(context: &Arc<Context>, admission: Arc<Admission>) -> Arc<Self> {
        let draws = Arc::new(Self { state: Watch::default() });
        context.spawn(draws.clone().supply(context.clone(), admission));
        draws
    }

    pub fn set(&self, current: Option<Arc<DrawProof>>, coming: Option<Lazy<Beacon>>) {
        self.state.update(|state| {
            *state = State { current, coming, awaited: None, changes: state.changes + 1 };
        });
    }

    pub fn current(&self) -> Option<Arc<DrawProof>> {
        self.state.read(|state| state.current.clone())
    }

    /// Waits for an epoch's draw. `None` means that the epoch has settled, and is in the archive.
    pub async fn get(&self, epoch: Epoch) -> Option<Arc<DrawProof>> {
        let find = |state: &State| match (&state.current, state.awaited) {
            (Some(draw), _) if draw.roster.epoch == epoch => Some(Some(draw.clone())),
            (Some(draw), _) => (draw.roster.epoch > epoch).then_some(None),
            (None, awaited) => (awaited?.epoch > epoch).then_some(None),
        };
        self.state.find(find).await
    }

    /// Whether the ledger here has frozen the same roster.
    pub async fn endorses(&self, beacon: Beacon) -> bool {
        let known = |state: &State| {
            let drawn = state.current.as_ref().map(|draw| *draw.beacon.unverified());
            drawn.or(state.awaited).filter(|known| known.epoch >= beacon.epoch)
        };
        self.state.find(known).await == beacon
    }

    async fn supply(self: Arc<Self>, context: Arc<Context>, admission: Arc<Admission>) {
        loop {
            let find = |state: &State| Some((state.coming.clone()?, state.changes));
            let (coming, changes) = self.state.find(find).await;
            // The ledger takes a beacon only in the era that signed it.
            let era = context.progress.read(|progress| progress.era);
            let submit = async {
                let beacon = context.host.compute_at(Priority::Checks, move || *coming).await;
                self.state.update(|state| {
                    if state.changes == changes {
                        state.awaited = Some(beacon);
                    }
                });
                // Most of the rosters that a replay passes were drawn long ago.
                while !context.engine.status().caught_up {
                    context.host.sleep(RETRY / 5).await;
                }
                let certified = context.sign(beacon).await;
                let chore = context.ledger.read().await.draw_ahead(&certified);
                if let Some(chore) = chore {
                    // It takes every core for a second, just as the payouts are being served.
                    context.host.compute_at(Priority::Checks, move || chore.run()).await;
                }
                while admission.submit_own(Transaction::Beacon(certified.clone())).await.is_err() {
                    context.host.sleep(RETRY).await;
                }
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = self.state.until(|state| state.changes != changes) => {}
                () = context.progress.until(|progress| progress.era != era) => {}
                () = submit => {}
            }
        }
    }
}
