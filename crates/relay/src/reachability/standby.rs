//! Waiting for calls at a meeting point, and answering them. [`tollgate_transport::punch`] has the protocol.

use std::net::IpAddr;
use std::time::Duration;

use bytes::Bytes;
use h2::{RecvStream, SendStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};
use tollgate_limit::connections::ConnectionCap;
use tollgate_protocol::Rendezvous;
use tollgate_transport::punch::{Call, FromMeeting, Hole, OnCall, ToMeeting};
use tollgate_transport::wire::{self, Deframer};
use tollgate_transport::{Link, TunnelError};

use super::Host;

/// Often enough for any NAT, and to notice a dead meeting point before a whole committee has.
const PING_EVERY: Duration = Duration::from_secs(5);
const PATIENCE: Duration = Duration::from_secs(6);
const MAX_CALLS: usize = 128;

/// Stands by. The future that it returns answers calls until the meeting point is lost.
pub(super) async fn start(
    relay: Host,
    meeting: Rendezvous,
) -> Result<impl Future<Output = ()>, TunnelError> {
    let link = Link::meet(meeting, relay.config.source).await?;
    let (answer, send) = link.post(wire::STANDBY_PATH).await?;
    let signature = relay.key.sign(relay.uplink.network().id(), &OnCall(link.binding()));
    let greeting = async {
        let receive = Link::granted(answer.await?)?;
        let mut standby = Standby { send, receive, messages: Deframer::default(), _link: link };
        standby.say(ToMeeting::Standby(relay.key.id(), signature))?;
        standby.hear().await.map(|_| standby)
    };
    let standby = timeout(PATIENCE, greeting).await.map_err(|_| TunnelError::Silent)??;
    Ok(async move {
        let Err(error) = standby.run(&relay, meeting).await;
        tracing::info!(%error, "lost the meeting point; looking for another");
    })
}

struct Standby {
    send: SendStream<Bytes>,
    receive: RecvStream,
    messages: Deframer<FromMeeting>,
    _link: Link,
}

impl Standby {
    async fn run(
        mut self,
        relay: &Host,
        meeting: Rendezvous,
    ) -> Result<std::convert::Infallible, TunnelError> {
        let calls = ConnectionCap::new(MAX_CALLS);
        let (picked_up, mut pick_ups) = mpsc::channel(MAX_CALLS);
        let mut heard = Instant::now();
        let mut pinged = Instant::now();
        loop {
            tokio::select! {
                            message = self.hear() => {
                                heard = Instant::now();
                                if let FromMeeting::Ring(number, call, caller) = message?
                                    && call.knows(relay.server.identity.bridge_secret)
                                    && relay.config.exit.may_contact(caller)
                                {
            let picked_up = picked_up.clone();
            let spot = calls.enter(caller);
                                    let host = relay.clone();
                                    relay.server.tasks.spawn(async move {
                                        let pick_up = |port| picked_up.try_send(ToMeeting::PickUp(number, port)).ok();
                                        spot.during(answer(&host, meeting, call, caller, pick_up)).await;
                                    });
                                }
                            }
                            Some(pick_up) = pick_ups.recv() => self.say(pick_up)?,
                            () = sleep_until(pinged + PING_EVERY) => {
                                pinged = Instant::now();
                                self.say(ToMeeting::Ping)?;
                            }
                            () = sleep_until(heard + PING_EVERY + PATIENCE) => return Err(TunnelError::Silent),
                        }
        }
    }

    fn say(&mut self, message: ToMeeting) -> Result<(), TunnelError> {
        Ok(self.send.send_data(wire::frame(&message), false)?)
    }

    async fn hear(&mut self) -> Result<FromMeeting, TunnelError> {
        tollgate_transport::next_message(&mut self.messages, &mut self.receive).await
    }
}

async fn answer(
    relay: &Host,
    meeting: Rendezvous,
    call: Call,
    caller: IpAddr,
    pick_up: impl FnOnce(u16) -> Option<()>,
) -> Option<()> {
    let hole = Hole::open(meeting, relay.config.source).await.ok()?;
    pick_up(hole.port)?;
    let answered = hole.answer(&call, caller, &relay.server.identity).await;
    let transport = answered.inspect_err(|error| tracing::debug!(%error, "a call failed")).ok()?;
    relay.server.admit(transport, caller);
    Some(())
}
