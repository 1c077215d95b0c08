//! Reads for the JSON API and the explorer, whose answers carry no certificate.
//!
//! What can change, and any claim that something does not exist, is read behind the
//! [barrier](crate::admission::read_barrier). So an answer is never older than the question, and a validator that
//! cannot reach a quorum gives none. Nor does it show what witnesses have not cosigned.

use tollgate_ledger::Ledger;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{ChannelId, ChannelState, Epoch};

use crate::execution::executor::tip_of;
use crate::recovery::phase::Service;
use crate::timers;
use crate::validator::Validator;

/// How many of those a read may wait while blocks keep coming, as they do slowly on slow disks.
const MAX_WAITS: usize = 4;

impl Validator {
    /// Waits until the ledger here has all that was saved anywhere before now.
    pub async fn freshen(&self) -> Result<(), RpcError> {
        if !self.standing().serves(Service::Reads) {
            return Err(RpcError::CatchingUp);
        }
        let passage = self.barrier.join();
        for _ in 0..MAX_WAITS {
            let height = self.context.tip().height;
            match self.context.host.within(timers::FRESH_READ, passage.clone()).await {
                Some(Ok(())) => return Ok(()),
                None if self.context.tip().height > height => {}
                Some(Err(_)) | None => break,
            }
        }
        Err(RpcError::CatchingUp)
    }

    /// Reads the ledger as of some moment during this call, and returns once that state is cosigned.
    pub(crate) async fn read_ledger<T>(
        &self,
        read: impl FnOnce(&Ledger) -> T,
    ) -> Result<T, RpcError> {
        self.freshen().await?;
        self.read_cosigned(read).await
    }

    /// The same for a channel, which may be on disk.
    pub(crate) async fn read_channel(
        &self,
        id: ChannelId,
    ) -> Result<Option<ChannelState>, RpcError> {
        self.freshen().await?;
        let read = async {
            // The channel may go to disk between the two reads.
            loop {
                let idle = self.idle.for_channel(id).await;
                if let Some(known) =
                    self.read_cosigned(|ledger| ledger.view(&idle).look_up(id)).await?
                {
                    return Ok(known);
                }
            }
        };
        self.context
            .host
            .within(2 * timers::FRESH_READ, read)
            .await
            .unwrap_or(Err(RpcError::CatchingUp))
    }

    async fn read_cosigned<T>(&self, read: impl FnOnce(&Ledger) -> T) -> Result<T, RpcError> {
        let ledger = self.context.ledger.read().await;
        let height = tip_of(&ledger).height;
        let value = read(&ledger);
        drop(ledger);
        let cosigned =
            self.context.host.within(timers::FRESH_READ, self.context.cosigned(height)).await;
        cosigned.map(|()| value).ok_or(RpcError::CatchingUp)
    }

    /// Reads something of an epoch, unless that is surely not settled yet.
    pub(crate) async fn if_settled<T>(
        &self,
        epoch: Epoch,
        read: impl Future<Output = Result<T, RpcError>>,
    ) -> Result<T, RpcError> {
        let status = self.status();
        let is_known = status.caught_up && status.settled_epoch >= Some(epoch);
        if !is_known && self.read_ledger(|ledger| tip_of(ledger).settled).await? < Some(epoch) {
            return Err(RpcError::NotFound);
        }
        self.context
            .host
            .within(timers::FRESH_READ, read)
            .await
            .unwrap_or(Err(RpcError::CatchingUp))
    }
}
