//! Moves a link's packets to and from its connections, and keeps its timer.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};
use tollgate_mux::{Carrier, Role};

use super::ordered::{LaneEnd, OrderedLane};
use super::udp::{UDP_LANE, UdpLane};
use super::{Command, Link, LinkError};
use crate::wake_gate::WakeGate;

/// The timer may fire this much early. On a busy link that costs less than moving it for every packet,
/// and on a quiet one it would be a waking for nothing.
const TIMER_SLACK: Duration = Duration::from_millis(10);

/// The owner of a link's connections. Dropping it ends the link.
///
/// As a future it runs until the link is over. An owner that also runs the streams calls
/// [`Self::receive`] before them and [`Self::poll_send`] after, and is then not woken by their writes.
pub struct Driver {
    link: Link,
    lanes: Vec<(OrderedLane, WakeGate)>,
    udp: Option<Box<UdpLane>>,
    timer: Pin<Box<Option<Sleep>>>,
}

impl Driver {
    pub(super) fn new(link: Link) -> Self {
        Self { timer: Box::pin(None), link, lanes: Vec::new(), udp: None }
    }

    /// Takes all that has arrived, and wakes the streams that it concerns.
    pub fn receive(&mut self, cx: &mut Context<'_>) {
        self.link.0.state.lock().driver = None;
        self.obey();
        self.for_each_lane(|lane, gate, link| {
            match gate.poll(cx, |cx| lane.poll_receive(link, cx)) {
                Poll::Ready(end) => Err(end),
                Poll::Pending => Ok(()),
            }
        });
        if let Some(Err(violation)) = self.udp.as_mut().map(|udp| udp.receive(&self.link, cx)) {
            self.link.0.state.lock().end(violation.into());
        }
        self.wake_streams();
    }

    /// Sends all that the lanes can take. It is ready once the link is over.
    pub fn poll_send(&mut self, cx: &mut Context<'_>) -> Poll<LinkError> {
        // A lane that is new has not been read yet.
        if self.obey() {
            cx.waker().wake_by_ref();
        }
        let now = self.link.now();
        if self.udp.as_ref().is_some_and(|udp| udp.is_blocked(now)) {
            self.set_udp(None);
        }
        {
            let state = &mut *self.link.0.state.lock();
            state.driver = Some(cx.waker().clone());
            if !state.commands.is_empty() {
                cx.waker().wake_by_ref();
            }
            state.mux.handle_timeout(now);
        }
        let mut has_changed = true;
        while std::mem::take(&mut has_changed) {
            has_changed |= self.udp.as_mut().is_some_and(|udp| udp.send(&self.link, now));
            // Lanes take turns, since what one sends can give another something to send.
            has_changed |= self.for_each_lane(|lane, gate, link| {
                has_changed |= lane.send(link, &mut Context::from_waker(gate.waker(cx)), now)?;
                Ok(())
            });
        }
        if let Some(udp) = &mut self.udp {
            udp.sample(&self.link, now);
        }
        self.wake_streams();
        let state = &mut *self.link.0.state.lock();
        if state.lanes.is_empty() && (state.is_ending || !state.waits_for_lanes) {
            state.end(LinkError::HungUp);
        }
        if let Some(error) = state.ended {
            return Poll::Ready(error);
        }
        let for_udp = self.udp.as_ref().and_then(|udp| udp.next_timer(now));
        let next = state.mux.next_timer(now).into_iter().chain(for_udp).min();
        let next = next.map(|at| self.link.0.origin + at.saturating_sub(self.link.0.start));
        set_timer(self.timer.as_mut(), next, cx);
        Poll::Pending
    }

    /// Ends each connection after what has been written to it.
    pub fn poll_shutdown(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        self.lanes.retain_mut(|(lane, _)| lane.poll_shutdown(cx).is_pending());
        if self.lanes.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Carries out the link's commands, and returns whether a lane was added.
    fn obey(&mut self) -> bool {
        let commands = std::mem::take(&mut self.link.0.state.lock().commands);
        let mut has_added = false;
        for command in commands {
            match command {
                Command::Add(lane) => {
                    self.lanes.push((OrderedLane::new(lane), WakeGate::default()));
                    has_added = true;
                }
                Command::Announce(id, role) => {
                    self.lanes
                        .iter_mut()
                        .filter(|(lane, _)| lane.id == id)
                        .for_each(|(lane, _)| lane.announce(role));
                }
                Command::Close(id) => {
                    self.lanes.retain(|(lane, _)| lane.id != id);
                    self.link.0.changed.notify_waiters();
                }
                Command::SetUdp(lane) => {
                    has_added |= lane.is_some();
                    self.set_udp(lane);
                }
                Command::SayLast => self.lanes.iter_mut().for_each(|(lane, _)| lane.say_last()),
            }
        }
        has_added
    }

    /// The lane's packet numbers begin again together with its keys, so no nonce is used twice.
    fn set_udp(&mut self, lane: Option<Box<UdpLane>>) {
        let had_lane = std::mem::replace(&mut self.udp, lane).is_some();
        let mux = &mut self.link.0.state.lock().mux;
        mux.remove_lane(UDP_LANE);
        if let Some(udp) = &self.udp {
            mux.add_lane(UDP_LANE, Carrier::Datagram, Role::Main, self.link.now());
            mux.set_packet_size(UDP_LANE, udp.packet_size());
        } else if had_lane {
            self.link.0.changed.notify_waiters();
        }
    }

    /// Drops the lanes for which `act` fails, and returns whether there were any.
    fn for_each_lane(
        &mut self,
        mut act: impl FnMut(&mut OrderedLane, &mut WakeGate, &Link) -> Result<(), LaneEnd>,
    ) -> bool {
        let before = self.lanes.len();
        self.lanes.retain_mut(|(lane, gate)| {
            let Err(end) = act(lane, gate, &self.link) else { return true };
            let state = &mut *self.link.0.state.lock();
            state.lanes.remove(&lane.id);
            state.mux.remove_lane(lane.id);
            if let LaneEnd::Fatal(error) = end {
                state.end(error);
            }
            self.link.0.changed.notify_waiters();
            false
        });
        self.lanes.len() < before
    }

    fn wake_streams(&self) {
        if self.link.0.state.lock().wake_streams() {
            self.link.0.changed.notify_waiters();
        }
    }
}

fn set_timer(mut timer: Pin<&mut Option<Sleep>>, at: Option<Instant>, cx: &mut Context<'_>) {
    let is_near = Option::as_ref(&timer).zip(at).is_some_and(|(timer, at)| {
        (timer.deadline()..timer.deadline() + TIMER_SLACK).contains(&at) && !timer.is_elapsed()
    });
    if !is_near {
        timer.set(at.map(sleep_until));
    }
    if timer.as_pin_mut().is_some_and(|timer| timer.poll(cx).is_ready()) {
        cx.waker().wake_by_ref();
    }
}

impl Future for Driver {
    type Output = LinkError;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<LinkError> {
        self.receive(cx);
        self.poll_send(cx)
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        let commands = self.link.with(|state| {
            state.end(LinkError::Closed);
            std::mem::take(&mut state.commands)
        });
        drop(commands);
    }
}
