//! The session's handle on one QUIC path. It stands where the library expects a congestion controller.

use std::any::Any;
use std::sync::Arc;
use std::time::Instant;

use noq_proto::congestion::{self, ControllerFactory, ControllerMetrics};
use noq_proto::{Connection, PathId, RttEstimator};
use parking_lot::{Mutex, MutexGuard};

use crate::controller::Controller;

/// The most that lane 0 may have in flight. No congestion controller limits it.
const URGENT_WINDOW: u64 = 64 << 10;

#[derive(Debug)]
pub(crate) struct LaneState {
    pub controller: Controller,
    /// What the library is told is its window.
    pub gate: u64,
    /// Set when the library has built a transmit on this lane.
    pub has_sent: bool,
    /// Set when a packet of it asks for an acknowledgement.
    pub has_elicited: bool,
    pub newly_lost: usize,
    pub pinged_at: Instant,
    /// Whether its last packet had data, whose loss no later packet would reveal.
    pub has_bare_tail: bool,
    /// Whether its route has a new carrier, and so has lost what the old one held.
    pub is_renewed: bool,
}

#[derive(Debug, Clone)]
pub(crate) struct Lane(Arc<Mutex<LaneState>>);

impl Lane {
    pub fn of(connection: &Connection, path: PathId) -> Option<Self> {
        connection.congestion_state(path)?.clone_box().into_any().downcast().ok().map(|lane| *lane)
    }

    pub fn lock(&self) -> MutexGuard<'_, LaneState> {
        self.0.lock()
    }
}

pub(crate) struct LaneFactory;

impl ControllerFactory for LaneFactory {
    fn build(self: Arc<Self>, now: Instant, _: u16) -> Box<dyn congestion::Controller> {
        Box::new(Lane(Arc::new(Mutex::new(LaneState {
            controller: Controller::new(now),
            gate: URGENT_WINDOW,
            has_sent: false,
            has_elicited: false,
            newly_lost: 0,
            pinged_at: now,
            has_bare_tail: false,
            is_renewed: false,
        }))))
    }
}

impl congestion::Controller for Lane {
    fn on_sent(&mut self, _: Instant, _: u64, _: u64) {
        self.lock().has_sent = true;
    }

    fn on_packet_sent(&mut self, now: Instant, bytes: u16, number: u64) {
        let mut lane = self.lock();
        lane.has_elicited = true;
        lane.controller.on_sent(now, number, bytes.into());
    }

    fn on_ack(
        &mut self,
        now: Instant,
        sent: Instant,
        bytes: u64,
        number: u64,
        _: bool,
        _: &RttEstimator,
    ) {
        self.lock().controller.on_acked(now, sent, number, bytes);
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.lock().controller.on_end_acks(now, in_flight);
    }

    fn on_packet_lost(&mut self, bytes: u16, _: u64, _: Instant) {
        let mut lane = self.lock();
        lane.newly_lost += usize::from(bytes);
        lane.controller.on_lost(bytes.into());
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: bool, _: u64, _: u64) {}

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        self.lock().gate
    }

    /// Turns off the library's pacer, which stands aside for a window over 4 GiB.
    fn metrics(&self) -> ControllerMetrics {
        let mut metrics = ControllerMetrics::default();
        metrics.congestion_window = 1 << 33;
        metrics
    }

    fn clone_box(&self) -> Box<dyn congestion::Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        URGENT_WINDOW
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
