//! UDP through exits.
//!
//! The datagrams between one of an application's ports and one destination are a *flow*. Each flow
//! is a metered stream to an exit, so it is routed, paid for and resumed like a TCP connection.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};
use tollgate_transport::{Target, wire};

use super::flow_limit::Place;
use super::recipient::Recipient;
use crate::dial::Dialer;
use crate::direct::{self, Bypassed};
use crate::early_data::EarlyData;
use crate::timers;

/// Datagrams that may wait for a flow's stream. More are dropped.
const QUEUE: usize = 128;

/// Some flows, each under a key. Dropping it ends them.
pub struct Flows<Key> {
    dialer: Arc<Dialer>,
    queues: BTreeMap<Key, mpsc::Sender<Bytes>>,
    tasks: JoinSet<Option<()>>,
    is_paused: watch::Sender<bool>,
}

/// The two ends of a flow.
pub struct Flow<Deliver> {
    /// A name, which the exit resolves, or an address.
    pub host: String,
    /// The destination's port.
    pub port: u16,
    /// Flows with the same number belong to one program, and are the first to give way to each other.
    pub association: u16,
    /// The application's socket, whose close ends the flow.
    pub application: Option<SocketAddr>,
    /// Takes each answer.
    pub deliver: Deliver,
}

impl<Key: Ord> Flows<Key> {
    pub(crate) fn new(dialer: Arc<Dialer>) -> Self {
        Self {
            dialer,
            queues: BTreeMap::new(),
            tasks: JoinSet::new(),
            is_paused: watch::Sender::default(),
        }
    }

    /// While they are paused, answers are not taken, and so not paid for.
    pub(crate) fn set_paused(&self, is_paused: bool) {
        self.is_paused.send_replace(is_paused);
    }

    /// Sends a datagram, or drops it as UDP may. If its key has no flow, or that has ended, `open` says
    /// where a new one goes, perhaps by another exit.
    ///
    /// # Panics
    /// If the payload is longer than UDP allows.
    pub fn send<Deliver: Fn(&[u8]) + Send + Sync + 'static>(
        &mut self,
        key: Key,
        payload: &[u8],
        open: impl FnOnce() -> Flow<Deliver>,
    ) {
        self.send_or_bypass(key, payload, || (open(), None));
    }

    /// The same, where `open` may give a way that takes no exit.
    pub fn send_or_bypass<Deliver: Fn(&[u8]) + Send + Sync + 'static>(
        &mut self,
        key: Key,
        payload: &[u8],
        open: impl FnOnce() -> (Flow<Deliver>, Option<Bypassed>),
    ) {
        let frame = wire::datagram(payload);
        if let Some(queue) = self.queues.get(&key).filter(|queue| !queue.is_closed()) {
            let _ = queue.try_send(frame);
            return;
        }
        while self.tasks.try_join_next().is_some() {}
        self.queues.retain(|_, queue| !queue.is_closed());
        let (flow, bypassed) = open();
        let limit =
            if bypassed.is_some() { &self.dialer.direct_flows } else { &self.dialer.udp_flows };
        let place = limit.enter(flow.association);
        let (queue, frames) = mpsc::channel(QUEUE);
        let evicted = place.evicted.clone();
        if let Some(bypassed) = bypassed {
            let carried = flow.carry_directly(bypassed, place, frame, frames);
            self.tasks.spawn(evicted.run_until_cancelled_owned(carried));
        } else {
            let carried =
                flow.carry(self.dialer.clone(), place, frame, frames, self.is_paused.subscribe());
            self.tasks.spawn(evicted.run_until_cancelled_owned(carried));
        }
        self.queues.insert(key, queue);
    }

    /// Ends a flow whose application has gone, once its waiting datagrams are sent.
    pub fn end(&mut self, key: &Key) {
        self.queues.remove(key);
    }
}

impl<Deliver: Fn(&[u8])> Flow<Deliver> {
    async fn carry_directly(
        self,
        bypassed: Bypassed,
        place: Arc<Place>,
        first: Bytes,
        mut frames: mpsc::Receiver<Bytes>,
    ) {
        let recipient = Recipient::new(self.application, self.port);
        let Ok(addresses) = bypassed.addresses().await else { return };
        let frames = stream::iter([first]).chain(stream::poll_fn(|cx| frames.poll_recv(cx)));
        let sent = frames.map(|frame| {
            place.handle_datagram();
            frame.slice(size_of::<u16>()..)
        });
        let deliver = |answer: &[u8]| {
            place.handle_datagram();
            (self.deliver)(answer);
        };
        let longest = wire::MAX_DATAGRAM_BYTES;
        direct::carry_flow(addresses, sent, longest, &recipient, deliver).await.ok();
    }

    async fn carry(
        self,
        dialer: Arc<Dialer>,
        place: Arc<Place>,
        first: Bytes,
        mut frames: mpsc::Receiver<Bytes>,
        mut is_paused: watch::Receiver<bool>,
    ) {
        let Self { host, port, application, deliver, .. } = self;
        let recipient = Recipient::new(application, port);
        let mut first = EarlyData::repeatable(first.into());
        let target = Target::Datagrams { host, port };
        let Ok(connection) = dialer.dial(&target, &mut first).await else { return };
        let (mut from_exit, mut to_exit) = tokio::io::split(connection);
        place.handle_datagram();
        // The dial's time is not the application's silence.
        recipient.handle_upload();
        let mut unwritten = Bytes::new();
        let mut forwarded_by = Instant::now();
        let upload = async {
            while let Some(frame) = frames.recv().await {
                unwritten = frame;
                forwarded_by = Instant::now() + timers::LAST_DATAGRAMS;
                to_exit.write_all_buf(&mut unwritten).await?;
                recipient.handle_upload();
                place.handle_datagram();
            }
            io::Result::Ok(())
        };
        let download = async {
            while let Ok(size) = from_exit.read_u16().await {
                let mut datagram = vec![0; size.into()];
                from_exit.read_exact(&mut datagram).await?;
                recipient.handle_download();
                deliver(&datagram);
                place.handle_datagram();
                is_paused.wait_for(|is_paused| !is_paused).await.ok();
            }
            io::Result::Ok(())
        };
        tokio::select! {
            biased;
            _ = download => return,
            _ = upload => return,
            () = recipient.gone() => {}
        }
        if !recipient.has_closed() {
            return;
        }
        // An exit forwards no more of a cancelled stream. Answers are no longer taken, so they stop.
        frames.close();
        if !frames.is_empty() {
            forwarded_by = Instant::now() + timers::LAST_DATAGRAMS;
        }
        let rest = async {
            to_exit.write_all(&unwritten).await?;
            while let Some(frame) = frames.recv().await {
                to_exit.write_all(&frame).await?;
            }
            std::future::pending::<io::Result<()>>().await
        };
        timeout_at(forwarded_by, rest).await.ok();
    }
}
