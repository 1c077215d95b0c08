//! Waiting for calls at a rendezvous relay, and answering them. [`tollgate_transport::punch`] has the protocol.

use std::net::IpAddr;

use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};
use tollgate_limit::connections::ConnectionCap;
use tollgate_limit::rate::Limit;
use tollgate_protocol::{Rendezvous, RoutedPrefix};
use tollgate_transport::punch::{
    Acceptance, FromRendezvous, PunchAnswer, PunchRequest, PunchSocket, Registration, ToRendezvous,
};
use tollgate_transport::wire::{self, Deframer};
use tollgate_transport::{MessageSender, RawStream, RelayConnection, TunnelError};

use super::Host;
use crate::budget::Budget;
use crate::timers;

/// A rate limit on datagrams to peers who have not answered. For a caller's address there is only the
/// rendezvous's word, and for a next hop's only sightings of any age.
pub(crate) struct CheckLimit {
    limit: Limit<RoutedPrefix>,
    began: Instant,
}

impl CheckLimit {
    /// A call that succeeds takes a few datagrams, and one that fails 14.
    const PER_PREFIX_PER_S: u32 = 10;
    const ALL_PER_S: u32 = 1000;

    pub fn new() -> Self {
        Self { limit: Limit::new(Self::PER_PREFIX_PER_S, Self::ALL_PER_S), began: Instant::now() }
    }

    pub fn allows(&self, peer: IpAddr) -> bool {
        self.limit.allows(RoutedPrefix::of(peer), 1, self.began.elapsed())
    }
}

/// Stands by. The future that it returns answers calls until the rendezvous relay is lost.
pub(super) async fn start(
    relay: Host,
    rendezvous: Rendezvous,
) -> Result<impl Future<Output = ()>, TunnelError> {
    let link = RelayConnection::meet(rendezvous, relay.config.source).await?;
    let receive = link.link().open_control(&wire::Request::Standby);
    let signature = relay.key.sign(relay.uplink.network().id(), &Registration(link.binding()));
    let handshake = async {
        receive.granted().await?;
        let send = MessageSender::new(receive.clone());
        let mut standby = Standby { send, receive, messages: Deframer::default(), _link: link };
        standby.send(ToRendezvous::Register(relay.key.id(), signature))?;
        standby.receive().await.map(|_| standby)
    };
    let standby =
        timeout(timers::STANDBY_ANSWER, handshake).await.map_err(|_| TunnelError::Silent)??;
    Ok(async move {
        let Err(error) = standby.run(&relay, rendezvous).await;
        tracing::info!(%error, "lost the rendezvous relay");
    })
}

struct Standby {
    send: MessageSender,
    receive: RawStream,
    messages: Deframer<FromRendezvous>,
    _link: RelayConnection,
}

impl Standby {
    async fn run(
        mut self,
        relay: &Host,
        rendezvous: Rendezvous,
    ) -> Result<std::convert::Infallible, TunnelError> {
        let calls = ConnectionCap::new(Budget::CALLS);
        let (picked_up, mut pick_ups) = mpsc::channel(Budget::CALLS);
        let mut heard = Instant::now();
        let mut next_ping = Instant::now() + timers::STANDBY_PING;
        loop {
            tokio::select! {
                message = self.receive() => {
                    heard = Instant::now();
                    if let FromRendezvous::Offer(number, call, caller) = message?
                        && call.knows(relay.server.identity.info().bridge_secret)
                    {
                        let picked_up = picked_up.clone();
                        let permit = calls.enter(caller);
                        let host = relay.clone();
                        relay.server.tasks.spawn(async move {
                            let pick_up = |answer| picked_up.try_send(ToRendezvous::Answer(number, answer)).ok();
                            permit.during(answer(&host, rendezvous, call, caller, pick_up)).await;
                        });
                    }
                }
                Some(pick_up) = pick_ups.recv() => self.send(pick_up)?,
                () = sleep_until(next_ping) => {
                    next_ping = Instant::now() + timers::STANDBY_PING.mul_f32(tollgate_runtime::random_range(0.5..1.0));
                    self.send(ToRendezvous::Ping)?;
                }
                () = sleep_until(heard + timers::STANDBY_PING + timers::STANDBY_ANSWER) => return Err(TunnelError::Silent),
            }
        }
    }

    fn send(&mut self, message: ToRendezvous) -> Result<(), TunnelError> {
        self.send.send(&message)
    }

    async fn receive(&mut self) -> Result<FromRendezvous, TunnelError> {
        tollgate_transport::next_message(&mut self.messages, &self.receive).await
    }
}

async fn answer(
    relay: &Host,
    rendezvous: Rendezvous,
    call: PunchRequest,
    caller: IpAddr,
    pick_up: impl FnOnce(PunchAnswer) -> Option<()>,
) -> Option<()> {
    relay.server.guard.check(caller).await.ok()?;
    let hole = PunchSocket::open(rendezvous, relay.config.source).await.ok()?;
    let signature = relay.key.sign(relay.uplink.network().id(), &Acceptance(call, hole.port));
    let sightings = relay.server.proofs.get().sightings;
    pick_up(PunchAnswer { port: hole.port, signature, sightings })?;
    let identity = relay.server.identity.current();
    let may_check = || relay.checks.allows(caller);
    let answered = hole.answer(&call, caller, &identity, &relay.server.windows, &may_check).await;
    let transport = answered.inspect_err(|error| tracing::debug!(%error, "a call failed")).ok()?;
    relay.server.admit(transport, caller);
    Some(())
}
