//! Fetches each epoch from the validators that say that they have it.
//!
//! Nothing can prove that an epoch is gone. It is taken to be when none shows it, and more validators than may
//! lie say that they lack it. So one liar can neither get rows left unchecked, nor hold up every epoch.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;
use tollgate_protocol::rpc::{self, Request, Response, RpcError};
use tollgate_protocol::{
    Digest, Draw, DrawProof, Endpoint, Epoch, EpochSummary, Holdings, Measurement, Network, Payout,
};
use tollgate_uplink::{Backoff, CallError, Direct, Route, Uplink, exchange};

const SURVEY_TIMEOUT: Duration = Duration::from_secs(5);
/// With [`Backoff`]'s pauses, enough to outlast a rate limit or a validator's restart: about 10 s.
const TRIES: usize = 10;

pub struct Sources {
    network: Network,
    validators: Vec<Source>,
    max_liars: usize,
}

struct Source {
    route: Arc<dyn Route>,
    /// `None` while it has not answered.
    holdings: RefCell<Option<Holdings>>,
    /// Whether it once offered what the others lack, and did not deliver.
    has_bluffed: Cell<bool>,
}

pub struct Tables {
    pub payouts: Vec<Payout>,
    pub measurements: Vec<Measurement>,
    pub draw: Option<Draw>,
}

impl Sources {
    pub async fn new(network: &Network, endpoints: &[Endpoint], max_liars: usize) -> Self {
        let route = |endpoint| Arc::new(Direct::new(network.id(), endpoint, None)) as _;
        Self::over(network, endpoints.iter().map(route).collect(), max_liars).await
    }

    /// How many validators have not said what they have, or have not sent it.
    pub fn silent(&self) -> usize {
        self.validators
            .iter()
            .filter(|source| source.holdings.borrow().is_none() || source.has_bluffed.get())
            .count()
    }

    /// An epoch's summary, with this root if one is given. `None` means that it is lost.
    pub async fn summary(
        &self,
        epoch: Epoch,
        root: Option<Digest>,
    ) -> anyhow::Result<Option<EpochSummary>> {
        let ask = async |uplink: &Uplink| uplink.epoch_with(epoch, root).await;
        self.fetch(epoch, Holdings::lacks_summary, ask).await
    }

    /// Whether rows that nobody has were lost, and not pruned.
    pub fn are_rows_lost(&self, epoch: Epoch) -> bool {
        let has_hole = |source: &&Source| {
            source.holdings.borrow().as_ref().is_some_and(|holdings| holdings.has_hole_at(epoch))
        };
        self.validators.iter().filter(has_hole).count() > self.max_liars
    }

    /// An epoch's rows and its draw. `None` means that they are pruned or [lost](Self::are_rows_lost).
    pub async fn tables(&self, summary: &EpochSummary) -> anyhow::Result<Option<Tables>> {
        let ask = async |uplink: &Uplink| {
            let (payouts, measurements) = uplink.tables(summary).await?;
            let proof = if measurements.iter().any(|row| !row.committee.is_empty()) {
                Some(uplink.draw(summary.epoch).await?)
            } else {
                self.draw_if_any(uplink, summary.epoch).await?
            };
            let draw = proof.map(|proof| proof.verify(&self.network));
            let draw = draw.transpose().or(Err(CallError::Forged))?;
            Ok(Tables { payouts, measurements, draw })
        };
        self.fetch(summary.epoch, Holdings::lacks_rows, ask).await
    }

    /// Rows with no committee do not show whether their epoch had a draw, and the census depends on that.
    async fn draw_if_any(
        &self,
        uplink: &Uplink,
        epoch: Epoch,
    ) -> Result<Option<DrawProof>, CallError> {
        let routes = uplink.routes();
        let request = rpc::encode(&Request::Draw(epoch, None));
        let asked = routes.iter().map(|route| exchange(&**route, request.clone().into()));
        let mut answers = FuturesUnordered::from_iter(asked);
        let mut denials = 0;
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(Response::Draw(proof))
                    if proof.roster.epoch == epoch
                        && proof.clone().verify(&self.network).is_ok() =>
                {
                    return Ok(Some(proof));
                }
                Err(CallError::Unanswered(RpcError::NotFound)) => denials += 1,
                _ => {}
            }
            if denials > self.max_liars || denials == routes.len() {
                return Ok(None);
            }
        }
        Err(CallError::Unanswered(RpcError::Unreachable))
    }

    async fn over(network: &Network, routes: Vec<Arc<dyn Route>>, max_liars: usize) -> Self {
        let source =
            |route| Source { route, holdings: RefCell::default(), has_bluffed: Cell::default() };
        let validators = routes.into_iter().map(source).collect();
        let sources = Self { network: network.clone(), validators, max_liars };
        sources.survey().await;
        sources
    }

    async fn survey(&self) {
        let ask = async |source: &Source| {
            let uplink = Uplink::new(self.network.clone(), vec![source.route.clone()]);
            if let Ok(Ok(holdings)) = timeout(SURVEY_TIMEOUT, uplink.holdings()).await {
                source.holdings.replace(Some(holdings));
            }
        };
        join_all(self.validators.iter().map(ask)).await;
    }

    async fn fetch<T>(
        &self,
        epoch: Epoch,
        lacks: fn(&Holdings, Epoch) -> bool,
        ask: impl AsyncFn(&Uplink) -> Result<T, CallError>,
    ) -> anyhow::Result<Option<T>> {
        let saying = |word: bool| {
            let says = move |source: &&Source| {
                source.holdings.borrow().as_ref().is_some_and(|it| lacks(it, epoch) == word)
            };
            self.validators.iter().filter(says)
        };
        let mut backoff = Backoff::default();
        let mut tries = 0;
        loop {
            let may_be_gone = saying(true).count() > self.max_liars;
            let holders =
                Vec::from_iter(saying(false).filter(|it| !(may_be_gone && it.has_bluffed.get())));
            if may_be_gone && holders.is_empty() {
                return Ok(None);
            }
            let routes = holders.iter().map(|source| source.route.clone()).collect();
            tries += 1;
            match ask(&Uplink::new(self.network.clone(), routes)).await {
                Err(_) if tries < TRIES => backoff.pause().await,
                Err(_) if may_be_gone => {
                    holders.iter().for_each(|source| source.has_bluffed.set(true));
                    return Ok(None);
                }
                answer => {
                    return answer
                        .map(Some)
                        .with_context(|| format!("no validator could prove epoch {epoch}"));
                }
            }
            // They may have pruned it since.
            self.survey().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use async_trait::async_trait;
    use bytes::Bytes;
    use tokio::time::Instant;
    use tollgate_protocol::rpc::Reply;
    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::{Roster, Row, Supply, Timestamp, Version};

    use super::*;

    const EPOCHS: u64 = 20;

    #[derive(Clone, Copy, PartialEq)]
    enum Conduct {
        Keeps,
        /// Has a draw for each epoch too.
        Drew,
        Pruned,
        Silent,
        /// Says that it has the rows, and never sends them.
        Bluffs,
        /// Has epochs that are certified, and are not the ledger's.
        Forked,
    }
    use Conduct::*;

    struct Validator(Arc<Authority>, Conduct);

    fn summary(epoch: Epoch, conduct: Conduct) -> EpochSummary {
        let empty = Payout::tree(&[], Version::SECOND).root();
        EpochSummary {
            epoch,
            start_ms: Timestamp(0),
            end_ms: Timestamp(u64::from(conduct == Forked)),
            previous: Digest::ZERO,
            payouts: empty,
            probes: empty,
            supply: Supply::default(),
            version: Version::SECOND,
        }
    }

    #[async_trait]
    impl Route for Validator {
        async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
            let certified = |epoch| self.0.certify(summary(epoch, self.1));
            let reply: Reply = Ok(match (rpc::decode_request(&request).unwrap(), self.1) {
                (_, Silent) | (Request::Payouts(..), Bluffs) => std::future::pending().await,
                (Request::Holdings, conduct) => Response::Holdings(Holdings {
                    end: Epoch(EPOCHS),
                    summaries: (0..EPOCHS).map(Epoch).collect(),
                    rows: (0..EPOCHS).map(Epoch).filter(|_| conduct != Pruned).collect(),
                }),
                (Request::Epoch(epoch), _) => Response::Epoch(certified(epoch)),
                (_, Pruned) => return Err(RpcError::Pruned),
                (Request::Payouts(epoch, _), _) => {
                    Response::Payouts(certified(epoch), tollgate_protocol::testing::piece(&[]))
                }
                (Request::Measurements(epoch, _), _) => {
                    Response::Measurements(certified(epoch), tollgate_protocol::testing::piece(&[]))
                }
                (Request::Draw(epoch, _), Drew) => {
                    let roster = Roster { epoch, relays: Vec::new(), probers: Vec::new() };
                    Response::Draw(DrawProof { beacon: self.0.certify(roster.beacon()), roster })
                }
                _ => return Err(RpcError::NotFound),
            });
            Ok(rpc::encode(&reply).into())
        }
    }

    async fn sources(conducts: [Conduct; 4]) -> Sources {
        let authority = Arc::new(Authority::default());
        let routes = conducts.map(|conduct| Arc::new(Validator(authority.clone(), conduct)) as _);
        Sources::over(authority.network(), routes.into(), 1).await
    }

    async fn has_rows(sources: &Sources, epoch: u64) -> Option<bool> {
        Some(sources.tables(&summary(Epoch(epoch), Keeps)).await.ok()?.is_some())
    }

    #[tokio::test(start_paused = true)]
    async fn rows_are_checked_if_any_validator_has_them_and_one_alone_cannot_call_them_pruned() {
        assert_eq!(has_rows(&sources([Pruned, Pruned, Bluffs, Keeps]).await, 0).await, Some(true));
        assert_eq!(has_rows(&sources([Pruned, Silent, Silent, Silent]).await, 0).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_validator_that_is_silent_or_withholds_pruned_rows_is_waited_for_once() {
        for last in [Silent, Bluffs] {
            let sources = sources([Pruned, Pruned, Pruned, last]).await;
            assert_eq!(has_rows(&sources, 0).await, Some(false));
            let began = Instant::now();
            for epoch in 1..EPOCHS {
                assert_eq!(has_rows(&sources, epoch).await, Some(false));
            }
            assert_eq!(began.elapsed(), Duration::ZERO);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_archive_that_stops_answering_counts_as_silent() {
        let sources = sources([Pruned, Pruned, Pruned, Bluffs]).await;
        has_rows(&sources, 0).await;
        assert_eq!(sources.silent(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_draw_that_gave_no_committee_is_fetched_and_one_validator_alone_cannot_deny_it() {
        let has_draw = async |conducts| {
            let tables = sources(conducts).await.tables(&summary(Epoch(3), Keeps)).await;
            Some(tables.ok()??.draw.is_some())
        };
        assert_eq!(has_draw([Keeps, Drew, Drew, Drew]).await, Some(true));
        assert_eq!(has_draw([Keeps, Keeps, Keeps, Silent]).await, Some(false));
    }

    #[tokio::test(start_paused = true)]
    async fn a_forks_epoch_is_neither_taken_nor_called_lost() {
        let real = summary(Epoch(3), Keeps);
        let fetch = async |conducts| {
            sources(conducts).await.summary(Epoch(3), Some(real.root())).await.ok()
        };
        assert_eq!(fetch([Forked, Forked, Forked, Keeps]).await, Some(Some(real.clone())));
        assert_eq!(fetch([Forked; 4]).await, None);
    }
}
