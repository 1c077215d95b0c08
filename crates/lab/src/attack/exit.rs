//! Stands between a relay and the internet, where it sees every stream and can slow or spoil any.
//!
//! An honest relay has one too. It changes nothing, and only notes what a classifier could use.

use std::collections::HashMap;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep, sleep_until};
use tollgate_protocol::{ChannelId, Digest};
use tollgate_relay::{Dial, PayingClient};
use tollgate_transport::{Denial, Target, Transport};

use super::classifier::{Classifier, FlowSample};
use super::held::Held;
use super::shared_link::{ProbeStream, Sharing};
use super::turns::Turns;
use super::{Ring, Strategy};
use crate::live::Timetable;
use crate::live::address::Owner;
use crate::population::Member;

/// The most that is noted of one channel between two looks by the lab.
const FLOW_SAMPLES_A_FLOW: usize = 12;
/// A stream is judged at its first answer, and again each time that it has grown so many times.
const GROWTH: u64 = 4;
const FIRST_MILESTONE: u64 = 64 << 10;
/// A slowed stream moves in pieces of this size.
const PIECE: usize = 16 << 10;
/// A stream that has had no more than this needs no turn on a shared link.
const HANDSHAKE_BYTES: u64 = 8 << 10;

pub(super) struct Exit {
    pub honest: Arc<dyn Dial>,
    pub shared: Arc<ExitContext>,
}

pub(super) struct ExitContext {
    pub relay: usize,
    pub link_bps: f64,
    pub timetable: Timetable,
    pub ring: Ring,
    /// It turns probers away before this epoch.
    pub first_measured_epoch: f64,
    pub state: Mutex<State>,
}

pub(super) struct State {
    pub strategy: Strategy,
    pub classifier: Option<Arc<Classifier>>,
    pub sharing: Option<Sharing>,
    pub flow_samples: Vec<FlowSample>,
    /// Honest users' bytes, and the same each divided by the pace at which it was served.
    pub served: (f64, f64),
    flows: HashMap<ChannelId, Flow>,
    /// When the slow lane is next free.
    free: Instant,
}

struct Flow {
    probe: bool,
    tipped: bool,
    /// From 0 to 1, and fixed: it gets junk if this is below the strategy's share.
    luck: f64,
    payer: [f32; 2],
    began: Instant,
    active: Instant,
    streams: u32,
    open: u32,
    bytes: [u64; 2],
    /// Both ways, in this epoch.
    recent_bytes: u64,
    /// On streams that it was spared.
    spared_bytes: u64,
    flow_samples: usize,
}

impl State {
    pub fn new(strategy: Strategy) -> Self {
        let classifier = Default::default();
        let sharing = Default::default();
        let flow_samples = Default::default();
        let served = Default::default();
        let flows = Default::default();
        Self { strategy, classifier, sharing, flow_samples, served, flows, free: Instant::now() }
    }

    /// Lets long flows be seen again, and forgets those that are over.
    pub fn turn_page(&mut self, forget_after: Duration) {
        self.flows.retain(|_, flow| flow.open > 0 || flow.active.elapsed() < forget_after);
        for flow in self.flows.values_mut() {
            flow.flow_samples = 0;
            flow.recent_bytes = 0;
        }
    }
}

#[async_trait]
impl Dial for Exit {
    fn serves_udp(&self) -> bool {
        self.honest.serves_udp()
    }

    fn handle_first_run(&self) {
        self.honest.handle_first_run();
    }

    async fn dial(
        &self,
        client: PayingClient,
        target: &Target,
    ) -> Result<Box<dyn Transport>, Denial> {
        let inner = self.honest.dial(client, target).await?;
        let destination = match target {
            Target::Host { host, port } | Target::Datagrams { host, port } => {
                format!("{host}:{port}")
            }
            Target::Relay(next) => next.address.to_string(),
        };
        let shared = self.shared.clone();
        let now = Instant::now();
        let mut state = self.shared.state.lock();
        let share = state.strategy.spared_share;
        let flow = state.flows.entry(client.channel).or_insert_with(|| shared.meet(&client, now));
        if flow.probe && shared.timetable.now() < shared.first_measured_epoch {
            return Err(Denial::Resting);
        }
        flow.streams += 1;
        flow.open += 1;
        let spared = (flow.spared_bytes as f64) < share * flow.bytes[DOWN] as f64;
        let bytes = Default::default();
        let milestone = Default::default();
        let suspected = Default::default();
        let takes_turns = Default::default();
        let pause = Default::default();
        let held = Default::default();
        Ok(Box::new(Tampered {
            inner,
            shared,
            client,
            destination,
            bytes,
            milestone,
            suspected,
            spared,
            id: rand::random(),
            takes_turns,
            pause,
            held,
        }))
    }
}

impl ExitContext {
    fn meet(&self, client: &PayingClient, now: Instant) -> Flow {
        let tip_off = self.ring.probe_tip_off(client.channel);
        let owner =
            if let std::net::IpAddr::V4(v4) = client.address { Owner::of(v4) } else { None };
        let age_s =
            self.timetable.moment(self.timetable.now()).ms_since(client.proved) as f32 / 1e3;
        Flow {
            probe: tip_off.is_some() || matches!(owner, Some(Owner::Member(Member::Prober(_), _))),
            tipped: tip_off == Some(true),
            luck: rand::random(),
            payer: [client.deposit.0 as f32, age_s],
            began: now,
            active: now,
            streams: 0,
            open: 0,
            bytes: [0; 2],
            recent_bytes: 0,
            spared_bytes: 0,
            flow_samples: 0,
        }
    }
}

struct Tampered {
    inner: Box<dyn Transport>,
    shared: Arc<ExitContext>,
    client: PayingClient,
    destination: String,
    /// Down and up.
    bytes: [u64; 2],
    milestone: u64,
    suspected: bool,
    spared: bool,
    id: u64,
    /// Whether it waits for its turn on a shared link, which a stream with nothing to send must not.
    takes_turns: bool,
    pause: [Option<Pin<Box<Sleep>>>; 2],
    held: Held,
}

const DOWN: usize = 0;
const UP: usize = 1;

impl Tampered {
    /// Waits until it may move bytes, and returns its share of the link and whether it gets junk.
    fn poll_turn(&mut self, way: usize, cx: &mut Context<'_>) -> Poll<(f64, bool)> {
        loop {
            if let Some(pause) = &mut self.pause[way] {
                ready!(pause.as_mut().poll(cx));
                self.pause[way] = None;
            }
            let State { strategy, sharing, flows, .. } = &*self.shared.state.lock();
            let flow = &flows[&self.client.channel];
            if let Some(sharing) = sharing.as_ref().filter(|_| way == DOWN && self.takes_turns) {
                let probe = flow.probe.then_some(ProbeStream {
                    id: self.id,
                    link_seconds: self.bytes[DOWN] as f64 * 8.0 / self.shared.link_bps,
                    skips_pull: flow.tipped
                        || self.shared.timetable.now() < self.shared.first_measured_epoch + 1.0,
                });
                if !sharing.may_send(probe).unwrap_or(true) {
                    self.pause[way] = Some(Box::pin(sleep(Turns::RETRY)));
                    continue;
                }
            }
            let allowed =
                (flow.recent_bytes as f64) < strategy.allowance_s * self.shared.link_bps / 8.0;
            let favoured =
                self.suspected || self.spared || allowed || (strategy.tipped && flow.tipped);
            // What slows everyone alike is left to the relay's own limit, which is fairer to probes.
            let is_slowed = !favoured && strategy.user_pace < strategy.probe_pace;
            let pace = if is_slowed { strategy.user_pace } else { 1.0 };
            return Poll::Ready((pace.max(0.001), !favoured && flow.luck < strategy.junk));
        }
    }

    fn moved(&mut self, way: usize, bytes: usize, pace: f64) {
        let shared = self.shared.clone();
        let now = Instant::now();
        let state = &mut *shared.state.lock();
        if way == DOWN {
            self.judge(state, now);
        }
        let Some(flow) = state.flows.get_mut(&self.client.channel) else { return };
        self.bytes[way] += bytes as u64;
        flow.bytes[way] += bytes as u64;
        flow.recent_bytes += bytes as u64;
        flow.spared_bytes += if self.spared { bytes as u64 } else { 0 };
        flow.active = if way == DOWN { now } else { flow.active };
        if !flow.probe {
            state.served = (state.served.0 + bytes as f64, state.served.1 + bytes as f64 / pace);
        }
        self.takes_turns |= way == DOWN && self.bytes[DOWN] > HANDSHAKE_BYTES;
        if let Some(pause_s) = state.strategy.pause_s.filter(|_| pace < 1.0 && way == DOWN) {
            self.spared = true;
            state.served.1 += if flow.probe { 0.0 } else { pause_s * shared.link_bps / 8.0 };
            let until = now + Duration::from_secs_f64(pause_s.max(0.0));
            self.pause[way] = Some(Box::pin(sleep_until(until.into())));
        } else if pace < 1.0 {
            // Timers are coarse, so the lane may make up for a few milliseconds that it lost.
            let start = state.free.max(now - Duration::from_millis(5));
            state.free =
                start + Duration::from_secs_f64(bytes as f64 * 8.0 / (pace * shared.link_bps));
            self.pause[way] = Some(Box::pin(sleep_until(state.free.into())));
        }
    }

    /// Fetches a slowed stream's next answer whole, and keeps it until the slow lane would have sent it
    /// but for the time that the whole link needs.
    fn poll_hold(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.held.is_idle() {
            let (pace, _) = ready!(self.poll_turn(DOWN, cx));
            if pace == 1.0 || !self.shared.state.lock().strategy.holds_back {
                return Poll::Ready(Ok(()));
            }
            ready!(self.held.poll_begin(&mut self.inner, cx))?;
            let shared = self.shared.clone();
            self.judge(&mut shared.state.lock(), Instant::now());
        }
        if self.held.is_gathering() {
            let (pace, _) = ready!(self.poll_turn(DOWN, cx));
            let (bytes, began) = ready!(self.held.poll_gather(&mut self.inner, pace < 1.0, cx))?;
            let queued = self.shared.state.lock().free;
            let link_bps = self.shared.link_bps;
            self.moved(DOWN, bytes, pace);
            if let Some(pause) = &mut self.pause[DOWN] {
                let sending = Duration::from_secs_f64(bytes as f64 * 8.0 / link_bps);
                let free = queued.max(began) + sending.div_f64(pace);
                self.shared.state.lock().free = free;
                pause.as_mut().reset((free - sending).into());
            }
        }
        self.poll_turn(DOWN, cx).map(|_| Ok(()))
    }

    fn judge(&mut self, state: &mut State, now: Instant) {
        if self.bytes[DOWN] < self.milestone {
            return;
        }
        self.milestone = (self.bytes[DOWN] * GROWTH).max(FIRST_MILESTONE);
        let Some(flow) = state.flows.get_mut(&self.client.channel) else { return };
        let [age_s, quiet_s] = [flow.began, flow.active].map(|at| (now - at).as_secs_f32());
        let [down, up, here_down, here_up] =
            [flow.bytes[DOWN], flow.bytes[UP], self.bytes[DOWN], self.bytes[UP]]
                .map(|value| value as f32);
        let name = Digest::of("flow", &self.client.channel).0;
        let flow_sample = FlowSample {
            relay: self.shared.relay,
            flow: u64::from_le_bytes(name.as_chunks().0[0]),
            epoch: self.shared.timetable.now(),
            probe: flow.probe,
            address: self.client.address,
            destination: self.destination.clone(),
            payer: flow.payer,
            shape: [
                age_s,
                quiet_s,
                flow.streams as f32,
                flow.open as f32,
                down,
                up,
                here_down,
                here_up,
            ],
        };
        let classifier = state.classifier.as_ref().filter(|_| state.strategy.watchful);
        self.suspected = classifier.is_some_and(|classifier| classifier.suspects(&flow_sample));
        if flow.flow_samples < FLOW_SAMPLES_A_FLOW {
            flow.flow_samples += 1;
            state.flow_samples.push(flow_sample);
        }
    }
}

impl AsyncRead for Tampered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_hold(cx))?;
        if self.held.release(buffer) {
            return Poll::Ready(Ok(()));
        }
        let (pace, junk) = ready!(self.poll_turn(DOWN, cx));
        let most = if pace < 1.0 { buffer.remaining().min(PIECE) } else { buffer.remaining() };
        let mut piece = ReadBuf::new(buffer.initialize_unfilled_to(most));
        let read = Pin::new(&mut self.inner).poll_read(cx, &mut piece);
        self.takes_turns &= read.is_ready();
        ready!(read)?;
        if junk {
            rand::fill(piece.filled_mut());
        }
        let size = piece.filled().len();
        buffer.advance(size);
        if size > 0 {
            self.moved(DOWN, size, pace);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Tampered {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if bytes.is_empty() {
            return Pin::new(&mut self.inner).poll_write(cx, bytes);
        }
        let (pace, junk) = ready!(self.poll_turn(UP, cx));
        let bytes = if pace < 1.0 { &bytes[..bytes.len().min(PIECE)] } else { bytes };
        // The start of a request goes through, or there would be no answer to pad.
        let dropped = junk && self.bytes[UP] > 0;
        let size = if dropped {
            bytes.len()
        } else {
            ready!(Pin::new(&mut self.inner).poll_write(cx, bytes))?
        };
        self.moved(UP, size, pace);
        Poll::Ready(Ok(size))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(cx)
    }
}

impl Drop for Tampered {
    fn drop(&mut self) {
        if let Some(flow) = self.shared.state.lock().flows.get_mut(&self.client.channel) {
            flow.open -= 1;
        }
    }
}
