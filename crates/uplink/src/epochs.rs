//! Reading settled epochs. That a relay has no row is proved, as a row is.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tollgate_protocol::rpc::{Request, Response, RpcError};
use tollgate_protocol::{
    Certified, Digest, DrawProof, Epoch, EpochSummary, Holdings, Measurement, Payout, Piece, Query,
    RelayId, RelayRecord, Roster, Row, RowAnswer, Transaction, TxResult,
};

use crate::{Backoff, CallError, Uplink};

/// What came of [following](Uplink::follow_payout) a relay's row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Followed {
    /// The row, and its epoch.
    Row(Payout, EpochSummary),
    /// The epoch is proved to have no row for the relay.
    Absent(EpochSummary),
    /// A later epoch has settled, and no validator shows this one. [`Uplink::relay`] has what it added.
    Unavailable,
}

impl Uplink {
    /// A settled epoch. If it is about to settle, this waits.
    pub async fn epoch(&self, epoch: Epoch) -> Result<EpochSummary, CallError> {
        self.epoch_with(epoch, None).await
    }

    /// The same, but only with this root, if one is given. A fork's epochs are certified too.
    pub async fn epoch_with(
        &self,
        epoch: Epoch,
        root: Option<Digest>,
    ) -> Result<EpochSummary, CallError> {
        self.ask(&Request::Epoch(epoch), |response| {
            let Response::Epoch(summary) = response else { return None };
            self.summary(&summary, epoch, root)
        })
        .await
    }

    /// One relay's payout, or that it has none. It waits likewise.
    pub async fn payout(
        &self,
        epoch: Epoch,
        relay: RelayId,
    ) -> Result<(Option<Payout>, EpochSummary), CallError> {
        self.ask(&Request::Payout(epoch, relay), |response| {
            let Response::Payout(answer) = response else { return None };
            self.row(&answer, epoch, relay)
        })
        .await
    }

    /// Asks for a payout until it is proved one way or the other, or is overdue. `on_error` sees each failure.
    /// Before the epoch's end, one validator at a time is asked.
    pub async fn follow_payout(
        &self,
        epoch: Epoch,
        relay: RelayId,
        on_error: impl FnMut(&CallError),
    ) -> Followed {
        // Validators hold the question, so a dead one cannot be told from a live one by its silence.
        let check = async {
            tokio::time::sleep(self.until_end(epoch) + self.hedge_delay).await;
            Box::pin(self.roll_call()).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            followed = self.repeat_payout(epoch, relay, on_error) => followed,
            never = check => never,
        }
    }

    /// How long an epoch has left to run, as far as this node knows.
    fn until_end(&self, epoch: Epoch) -> Duration {
        let times = self.start_of(epoch.next()).zip(self.now());
        Duration::from_millis(times.map_or(0, |(end, now)| end.ms_since(now)))
    }

    async fn repeat_payout(
        &self,
        epoch: Epoch,
        relay: RelayId,
        mut on_error: impl FnMut(&CallError),
    ) -> Followed {
        const TRIES_WHEN_OVERDUE: usize = 4;
        /// A busy validator may have the row. But one that lies must not hold a relay up for ever.
        const TRIES_WHILE_BUSY: usize = 64;
        /// An outage's length must not decide how late the payout is noticed.
        const LONGEST_PAUSE: Duration = Duration::from_millis(700);
        let mut backoff = Backoff::between(Duration::from_millis(100), LONGEST_PAUSE);
        let mut overdue_tries = 0;
        let mut busy_tries = 0;
        while overdue_tries < TRIES_WHEN_OVERDUE && busy_tries < TRIES_WHILE_BUSY {
            let is_overdue = self.latest().and_then(|tip| tip.settled) > Some(epoch);
            let uplink = self.with_answer_due_in(self.until_end(epoch));
            let error = match uplink.payout(epoch, relay).await {
                Ok((Some(row), summary)) => return Followed::Row(row, summary),
                Ok((None, summary)) => return Followed::Absent(summary),
                Err(error) => error,
            };
            backoff.pause().await;
            on_error(&error);
            // A node that is cut off still hears of later epochs, from its users' proofs, and may reach validators
            // that are cut off with it. Only a fresh answer shows that it has been asking a quorum's side.
            let is_gone =
                matches!(error, CallError::Unanswered(RpcError::Pruned | RpcError::NotFound));
            if is_overdue && (is_gone || self.account(relay.account()).await.is_ok()) {
                match error {
                    CallError::Unanswered(RpcError::Busy) => busy_tries += 1,
                    _ => overdue_tries += 1,
                }
            }
        }
        Followed::Unavailable
    }

    /// How one relay was measured, or that it was not on the roster. It waits for an epoch that is about to settle.
    pub async fn measurement(
        &self,
        epoch: Epoch,
        relay: RelayId,
    ) -> Result<(Option<Measurement>, EpochSummary), CallError> {
        self.ask(&Request::Measurement(epoch, relay), |response| {
            let Response::Measurement(answer) = response else { return None };
            self.row(&answer, epoch, relay)
        })
        .await
    }

    /// Every payout of a settled epoch, with none left out.
    pub async fn payouts(&self, epoch: Epoch) -> Result<(Vec<Payout>, EpochSummary), CallError> {
        self.payouts_with(epoch, None).await
    }

    /// Every measurement of a settled epoch, with none left out.
    pub async fn measurements(
        &self,
        epoch: Epoch,
    ) -> Result<(Vec<Measurement>, EpochSummary), CallError> {
        self.measurements_with(epoch, None).await
    }

    /// Both tables of exactly this summary.
    pub async fn tables(
        &self,
        summary: &EpochSummary,
    ) -> Result<(Vec<Payout>, Vec<Measurement>), CallError> {
        let root = Some(summary.root());
        let ((payouts, _), (measurements, _)) = tokio::try_join!(
            self.payouts_with(summary.epoch, root),
            self.measurements_with(summary.epoch, root)
        )?;
        Ok((payouts, measurements))
    }

    /// An epoch's roster and beacon, checked. If it is about to be drawn, this waits.
    pub async fn draw(&self, epoch: Epoch) -> Result<DrawProof, CallError> {
        self.draw_after(None, epoch).await
    }

    /// The same, in a seventh of the bytes if the caller has the roster of the epoch before.
    pub async fn draw_after(
        &self,
        before: Option<&Roster>,
        epoch: Epoch,
    ) -> Result<DrawProof, CallError> {
        let before = before.filter(|roster| roster.epoch.next() == epoch);
        let request = Request::Draw(epoch, before.map(|roster| roster.beacon().roster));
        self.ask(&request, |response| {
            let draw = match response {
                Response::Draw(draw) => draw,
                Response::DrawChanges(changes) => changes.apply(before?)?,
                _ => return None,
            };
            let beacon = *draw.beacon.verify(self.network()).ok()?;
            (beacon.epoch == epoch && beacon == draw.roster.beacon()).then_some(draw)
        })
        .await
    }

    /// A relay's running totals as of some moment during this call.
    pub async fn relay(&self, id: RelayId) -> Result<RelayRecord, CallError> {
        match self.submit(Transaction::query(Query::Relay(id))).await?.result {
            TxResult::Relay(record) => Ok(*record),
            _ => Err(CallError::Forged),
        }
    }

    /// The ledger's roots from this epoch on. Fewer than [`Transaction::MAX_ITEMS`] reach the last settled one.
    pub async fn roots(&self, first: Epoch) -> Result<Vec<Digest>, CallError> {
        match self.submit(Transaction::query(Query::Roots(first))).await?.result {
            TxResult::Roots(roots) => Ok(roots),
            _ => Err(CallError::Forged),
        }
    }

    /// One validator's word on which epochs it has.
    pub async fn holdings(&self) -> Result<Holdings, CallError> {
        self.ask(&Request::Holdings, |response| {
            let Response::Holdings(holdings) = response else { return None };
            Some(holdings)
        })
        .await
    }

    async fn payouts_with(
        &self,
        epoch: Epoch,
        root: Option<Digest>,
    ) -> Result<(Vec<Payout>, EpochSummary), CallError> {
        let read = |response| match response {
            Response::Payouts(summary, piece) => Some((summary, piece)),
            _ => None,
        };
        self.table(epoch, root, Request::Payouts, read).await
    }

    async fn measurements_with(
        &self,
        epoch: Epoch,
        root: Option<Digest>,
    ) -> Result<(Vec<Measurement>, EpochSummary), CallError> {
        let read = |response| match response {
            Response::Measurements(summary, piece) => Some((summary, piece)),
            _ => None,
        };
        self.table(epoch, root, Request::Measurements, read).await
    }

    /// Fetches a table's first piece, and then a few others at a time, all under the same summary.
    async fn table<R: Row>(
        &self,
        epoch: Epoch,
        root: Option<Digest>,
        request: fn(Epoch, u32) -> Request,
        read: impl Fn(Response) -> Option<(Certified<EpochSummary>, Piece<R>)> + Copy,
    ) -> Result<(Vec<R>, EpochSummary), CallError> {
        const PIECES_AT_ONCE: usize = 4;
        /// A validator's limit on rows is reached in the middle of a large table.
        const TRIES_WHILE_BUSY: usize = 8;
        let fetch = |number, root| async move {
            let accept = |response| {
                let (summary, piece) = read(response)?;
                let summary = self.summary(&summary, epoch, root)?;
                piece.verify(&summary, number).map(|_| (piece, summary))
            };
            self.ask(&request(epoch, number), accept).await
        };
        let (first, summary) = fetch(0, root).await?;
        let root = Some(summary.root());
        let insist = |number| async move {
            let mut backoff = Backoff::default();
            for _ in 1..TRIES_WHILE_BUSY {
                match fetch(number, root).await {
                    Err(CallError::Unanswered(RpcError::Busy)) => {}
                    outcome => return outcome,
                }
                backoff.pause().await;
            }
            fetch(number, root).await
        };
        let mut rest = stream::iter(1..first.count()).map(insist).buffered(PIECES_AT_ONCE);
        let mut rows = first.rows;
        while let Some((piece, _)) = rest.try_next().await? {
            rows.extend(piece.rows);
        }
        Ok((rows, summary))
    }

    fn summary(
        &self,
        summary: &Certified<EpochSummary>,
        epoch: Epoch,
        root: Option<Digest>,
    ) -> Option<EpochSummary> {
        // A root vouches for its summary even if no later era does.
        let summary = match root {
            Some(_) => summary
                .verify(self.network())
                .or_else(|_| summary.verify_in_own_era(self.network())),
            None => summary.verify(self.network()),
        };
        let summary = summary.ok()?;
        (summary.epoch == epoch && root.is_none_or(|root| root == summary.root()))
            .then(|| summary.clone())
    }

    fn row<R: Row>(
        &self,
        answer: &RowAnswer<R>,
        epoch: Epoch,
        relay: RelayId,
    ) -> Option<(Option<R>, EpochSummary)> {
        let (row, summary) = answer.verify(self.network(), relay).ok()?;
        (summary.epoch == epoch).then(|| (row.cloned(), summary.clone()))
    }
}
