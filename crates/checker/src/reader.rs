//! Asks every validator what anyone may ask, again and again, and records the answers.
//!
//! Each validator is polled on its own, so that one which is frozen does not hide the moment when
//! another comes back from an old disk. Each round reads the supply, the channels most recently
//! acknowledged, every epoch that is new to it and one older epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use http::StatusCode;
use http_body_util::{BodyExt, Empty, Limited};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use rand::seq::IteratorRandom;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tollgate_protocol::rpc::{self, Request};
use tollgate_protocol::{
    AccountId, Amount, ByteCount, ChannelId, Endpoint, Epoch, EraNumber, EraProof, Network, Query,
    Transaction, ValidatorId,
};
use tollgate_uplink::{Direct, Uplink};

use crate::history::{EpochHistory, History};
use crate::{Entry, EpochPart, ReadSource, Recorder};

const PAUSE: Duration = Duration::from_millis(500);
/// Long enough for a whole epoch of 40,000 relays on a busy machine.
const TIMEOUT: Duration = Duration::from_secs(20);
const CHANNELS_A_ROUND: usize = 8;
const TOTALS_AN_EPOCH: usize = 2;
const TOTALS_AT_THE_END: usize = 256;
const QUERIES_AT_ONCE: usize = 32;

/// A member of the public who trusts no validator.
pub struct Reader {
    network: Network,
    validators: Vec<Endpoint>,
    /// Those whose JSON it reads.
    watched: Vec<Endpoint>,
    recorder: Recorder,
    http: Client<HttpConnector, Empty<Bytes>>,
    uplinks: BTreeMap<ValidatorId, Uplink>,
}

impl Reader {
    /// A reader of these validators.
    pub fn new(network: Network, validators: Vec<Endpoint>, recorder: Recorder) -> Self {
        let http = Client::builder(TokioExecutor::new()).build_http();
        let mut uplinks = BTreeMap::new();
        for endpoint in &validators {
            let route = recorder.tap(&network, Arc::new(Direct::new(network.id(), endpoint, None)));
            uplinks.insert(endpoint.id, Uplink::new(network.clone(), vec![route]));
        }
        Self { network, watched: validators.clone(), validators, recorder, http, uplinks }
    }

    /// Leaves the JSON of all but the validators in some places to other readers.
    pub fn watching_only(self, is_watched: impl Fn(usize) -> bool) -> Self {
        let places = (0..self.validators.len()).filter(|&place| is_watched(place));
        Self { watched: places.map(|place| self.validators[place].clone()).collect(), ..self }
    }

    /// Reads until it is dropped, or the record cannot be read.
    pub async fn watch(&self) -> io::Result<()> {
        try_join_all(self.watched.iter().map(|validator| self.follow(validator))).await.map(drop)
    }

    /// Reads every epoch from every validator, and every channel and bond through the log. Call it
    /// when the run is over and the validators are still up.
    pub async fn sweep(&self) -> io::Result<()> {
        for validator in &self.validators {
            let Some(Some(settled)) = self.status(validator).await else { continue };
            for after in (0..=self.network.era().0).step_by(EraProof::MAX_AT_ONCE) {
                self.call(validator, &Request::Eras(EraNumber(after))).await;
            }
            for epoch in (0..=settled.0).map(Epoch) {
                self.read_tables(validator, epoch).await?;
                if self.watched.contains(validator) {
                    self.read_epoch(validator, epoch).await;
                }
            }
            self.recorder.record(Entry::Swept { by: validator.id, settled });
        }
        let (channels, accounts) = self.recorder.with_history(|history| {
            let used =
                history.channels.iter().filter(|(_, channel)| channel.signed > channel.preloaded);
            (used.map(|(id, _)| *id).collect::<Vec<_>>(), self.stakers(history))
        })?;
        let channels =
            channels.chunks(Transaction::MAX_ITEMS).map(|ids| Query::Channels(ids.into()));
        let accounts =
            accounts.chunks(Transaction::MAX_ITEMS).map(|ids| Query::Accounts(ids.into()));
        let queries: Vec<_> = channels
            .chain(accounts)
            .chain(self.history_queries(TOTALS_AT_THE_END)?)
            .enumerate()
            .collect();
        let ask = |(first, query)| async move {
            let request = Request::Submit(Transaction::query(query));
            for validator in self.validators.iter().cycle().skip(first).take(self.validators.len())
            {
                if self.call(validator, &request).await {
                    break;
                }
            }
        };
        futures::stream::iter(queries).for_each_concurrent(QUERIES_AT_ONCE, ask).await;
        Ok(())
    }

    async fn follow(&self, validator: &Endpoint) -> io::Result<()> {
        let mut next = Epoch(0);
        loop {
            tokio::time::sleep(PAUSE).await;
            // A validator that is catching up must refuse these, so they are asked regardless.
            let settled = self.status(validator).await.flatten();
            let epoch = settled.map_or(Epoch(0), Epoch::next).max(next).next();
            let (channels, stakers) = self.recorder.with_history(|history| {
                let fresh = history.fresh.iter().copied();
                let stakers = (settled >= Some(next)).then(|| self.stakers(history));
                (fresh.sample(&mut rand::rng(), CHANNELS_A_ROUND), stakers)
            })?;
            join_all(channels.iter().map(|&id| self.read_channel(validator, id, epoch))).await;
            self.read_supply(validator).await;
            let (Some(settled), Some(stakers)) = (settled, stakers) else { continue };
            for epoch in (next.0..=settled.0).map(Epoch) {
                self.read_tables(validator, epoch).await?;
                self.read_epoch(validator, epoch).await;
            }
            self.read_epoch(validator, Epoch(rand::random_range(0..=settled.0))).await;
            next = settled.next();
            let stakers = stakers.into_iter().sample(&mut rand::rng(), Transaction::MAX_ITEMS);
            let ask = async |query| {
                self.call(validator, &Request::Submit(Transaction::query(query))).await
            };
            ask(Query::Channels(channels)).await;
            let mut queries = self.history_queries(TOTALS_AN_EPOCH)?;
            queries.push(Query::Accounts(stakers));
            join_all(queries.into_iter().map(ask)).await;
        }
    }

    /// Reads of every known epoch's root, and of the totals of so many relays that one of them paid.
    fn history_queries(&self, relays: usize) -> io::Result<Vec<Query>> {
        self.recorder.with_history(|history| {
            let table = history.paid_epochs().choose(&mut rand::rng()).map(|(_, rows)| rows);
            let rows = table.into_iter().flatten().sample(&mut rand::rng(), relays);
            let pages = (0..history.epochs.len() as u64).step_by(Transaction::MAX_ITEMS);
            let totals = rows.iter().map(|row| Query::Relay(row.relay));
            totals.chain(pages.map(|first| Query::Roots(Epoch(first)))).collect()
        })
    }

    /// Every founder, relay and prober that the record has heard of.
    fn stakers(&self, history: &History) -> Vec<AccountId> {
        let mut all: BTreeSet<_> = history.accounts.keys().copied().collect();
        all.extend(self.network.genesis().validators.iter().map(|id| id.account()));
        for row in history
            .epochs
            .values()
            .rev()
            .find_map(|settlement| settlement.measurements.as_ref())
            .into_iter()
            .flatten()
            .filter(|row| !history.elsewhere.contains(&row.relay))
        {
            all.insert(row.relay.account());
            all.extend(row.committee.iter().map(|prober| prober.account()));
        }
        all.into_iter().collect()
    }

    /// The last epoch that a validator says is settled. `None` is no answer.
    async fn status(&self, validator: &Endpoint) -> Option<Option<Epoch>> {
        #[derive(Deserialize)]
        struct Status {
            settled_epoch: Option<Epoch>,
        }
        Some(self.json::<Status>(validator, "/v1/status").await??.settled_epoch)
    }

    /// A total is dated by the `epoch` that was known beforehand. A channel may lawfully go while the
    /// request waits, so the answer that there is none is dated by the validator's word afterwards.
    async fn read_channel(&self, validator: &Endpoint, channel: ChannelId, mut epoch: Epoch) {
        #[derive(Deserialize)]
        struct Shown {
            saved_bytes: ByteCount,
        }
        let asked = self.recorder.now();
        let by = ReadSource::Validator(validator.id);
        let path = format!("/v1/channels/{channel}");
        let Some(shown) = self.json::<Shown>(validator, &path).await else { return };
        if shown.is_none() {
            let Some(settled) = self.status(validator).await else { return };
            epoch = epoch.max(settled.map_or(Epoch(0), Epoch::next).next());
        }
        let saved = shown.map(|shown| shown.saved_bytes);
        self.recorder.record(Entry::Read { channel, saved, epoch, asked, by, query_id: None });
    }

    async fn read_supply(&self, validator: &Endpoint) {
        #[derive(Deserialize)]
        struct Shown {
            issued: Amount,
            r#where: BTreeMap<String, Amount>,
        }
        if let Some(Some(Shown { issued, r#where })) = self.json(validator, "/v1/supply").await {
            let parts = r#where.into_values().collect();
            self.recorder.record(Entry::Supply { by: validator.id, issued, parts });
        }
    }

    /// Fetches an epoch's certified tables and its draw, unless the record has them.
    async fn read_tables(&self, validator: &Endpoint, epoch: Epoch) -> io::Result<()> {
        let (payouts, measurements) = self.recorder.with_history(|history| {
            let known = history.epochs.get(&epoch);
            known
                .map(|settlement| (settlement.payouts.is_some(), settlement.measurements.is_some()))
                .unwrap_or_default()
        })?;
        // The record is made from the pieces as they pass.
        let uplink = &self.uplinks[&validator.id];
        if payouts {
            self.call(validator, &Request::Epoch(epoch)).await;
        } else {
            tokio::time::timeout(TIMEOUT, uplink.payouts(epoch)).await.ok();
        }
        if !measurements {
            tokio::time::timeout(TIMEOUT, uplink.measurements(epoch)).await.ok();
        }
        let lacks_draw = self.recorder.with_history(|history| {
            history.epochs.get(&epoch).is_some_and(EpochHistory::lacks_draw)
        })?;
        if lacks_draw {
            self.call(validator, &Request::Draw(epoch, None)).await;
        }
        Ok(())
    }

    async fn read_epoch(&self, validator: &Endpoint, epoch: Epoch) {
        for part in EpochPart::ALL {
            let by = validator.id;
            let path = part.path(epoch);
            let Some(json) = self.get(validator, &path).await else { continue };
            let Some(json) = json else {
                let why = "it had called that epoch settled, and now has no such thing".into();
                self.recorder.record(Entry::Malformed { by, path, why });
                continue;
            };
            let digest = tokio::task::spawn_blocking(move || part.digest(&json)).await;
            self.recorder.record(match digest.expect("parsing does not panic") {
                Ok(digest) => Entry::Shown { by, epoch, part, digest },
                Err(why) => Entry::Malformed { by, path, why: why.to_string() },
            });
        }
    }

    /// Whether the validator answered. It is paid if it asks, so that no flood blinds the reader.
    async fn call(&self, validator: &Endpoint, request: &Request) -> bool {
        let call = self.uplinks[&validator.id].ask(request, Some);
        matches!(tokio::time::timeout(TIMEOUT, call).await, Ok(Ok(_)))
    }

    async fn json<T: DeserializeOwned>(&self, from: &Endpoint, path: &str) -> Option<Option<T>> {
        let Some(json) = self.get(from, path).await? else { return Some(None) };
        let garbled = |why: &serde_json::Error| {
            let by = from.id;
            let path = path.into();
            let why = why.to_string();
            self.recorder.record(Entry::Malformed { by, path, why });
        };
        serde_json::from_slice(&json).inspect_err(garbled).ok().map(Some)
    }

    /// `None` is no answer, and `Some(None)` the answer that there is no such thing.
    async fn get(&self, validator: &Endpoint, path: &str) -> Option<Option<Bytes>> {
        match self.fetch(validator, path).await? {
            (StatusCode::OK, body) => Some(Some(body)),
            (StatusCode::NOT_FOUND, _) => Some(None),
            _ => None,
        }
    }

    async fn fetch(&self, validator: &Endpoint, path: &str) -> Option<(StatusCode, Bytes)> {
        let uri = format!("http://{}{path}", validator.api);
        let request = http::Request::get(uri).body(Empty::new()).ok()?;
        let exchange = async {
            let (head, body) = self.http.request(request).await.ok()?.into_parts();
            let body = Limited::new(body, rpc::MAX_RESPONSE_BYTES).collect().await.ok()?;
            Some((head.status, body.to_bytes()))
        };
        tokio::time::timeout(TIMEOUT, exchange).await.ok()?
    }
}
