//! Parts of settled epochs. A whole epoch of 200,000 relays takes seconds to read, and 300 MB.

use std::sync::Arc;
use std::time::Duration;

use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Digest, DrawChanges, DrawProof, Epoch, Piece, RelayId, RowAnswer};

use super::Archive;
use crate::storage::epoch::{Listed, Settled};
use crate::storage::epoch_file::EpochFile;
use crate::storage::epoch_files::{EpochFiles, Summary};

/// For the epoch before a draw to be certified. After that the whole draw is sent.
const AWAIT_EPOCH: Duration = Duration::from_secs(1);

impl Archive {
    /// A relay's row, or the proof that it has none. It waits for an epoch that is not certified yet.
    pub async fn row<R: Listed>(
        &self,
        epoch: Epoch,
        relay: RelayId,
    ) -> Result<RowAnswer<R>, RpcError> {
        let in_memory =
            |settled: &Settled| R::of(settled).prove(relay, &self.show(&settled.summary));
        self.read(epoch, in_memory, move |file| file.row(relay)).await
    }

    /// A piece of a table. It waits likewise.
    pub async fn piece<R: Listed>(
        &self,
        epoch: Epoch,
        number: u32,
    ) -> Result<(Summary, Piece<R>), RpcError> {
        let in_memory =
            |settled: &Settled| Some((self.show(&settled.summary), R::of(settled).piece(number)?));
        let in_file = move |file: EpochFile| {
            if number as usize >= file.count::<R>() {
                return Some(None);
            }
            let (piece, _) = file.piece(number as usize)?;
            Some(Some((file.summary, piece)))
        };
        self.read(epoch, in_memory, in_file).await?.ok_or(RpcError::NotFound)
    }

    /// What leads to the newest draw from the roster before it, if that has the digest `base`.
    pub async fn draw_changes(
        &self,
        draw: Arc<DrawProof>,
        base: Digest,
    ) -> Option<Arc<DrawChanges>> {
        let epoch = draw.roster.epoch;
        let before = self.context.host.within(AWAIT_EPOCH, self.get(epoch.previous()?)).await?;
        let before =
            before.ok()?.draw.clone().filter(|it| it.beacon.unverified().roster == base)?;
        let mut cached = self.draw_changes.lock().await;
        if cached.as_ref().is_none_or(|changes| *changes.beacon() != draw.beacon) {
            let compare = move || Arc::new(DrawChanges::between(&before.roster, &draw));
            *cached = Some(self.context.host.compute(compare).await);
        }
        cached.clone()
    }

    /// A file of format 1 is read whole.
    async fn read<T: Send + 'static>(
        &self,
        epoch: Epoch,
        in_memory: impl FnOnce(&Settled) -> T,
        in_file: impl FnOnce(EpochFile) -> Option<T> + Send + 'static,
    ) -> Result<T, RpcError> {
        let root = self.index.find(|index| index.stored_root(epoch)).await?;
        if let Some(settled) = self.cached(root) {
            return Ok(in_memory(&settled));
        }
        // Every relay waits in this function at an epoch's end, so the rare path is boxed.
        Box::pin(async {
            let guard = self.older.clone().lock_owned().await;
            let summary = self.index.read(|index| index.summary(epoch).cloned());
            let shown = summary.map(|summary| self.show(&summary));
            let read = move |files: EpochFiles| {
                let _guard = guard;
                let Some(mut file) = files.open(epoch, root)? else { return Some(None) };
                file.summary = shown.unwrap_or(file.summary);
                in_file(file).map(Some)
            };
            match self.on_disk(read).await.ok_or_else(|| self.damaged(epoch))? {
                Some(part) => Ok(part),
                None => Ok(in_memory(&*self.get(epoch).await?)),
            }
        })
        .await
    }
}
