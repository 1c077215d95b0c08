//! Staying in the directory without calling every validator.
//!
//! Whatever is new, a relay tells every validator itself, so no liar can hide a change. In between it sends a
//! *heartbeat* to its [homes](tollgate_protocol::homes), which pass it on. A heartbeat is the same descriptor with a
//! higher serial, and its answer says where the validator sees the relay.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tollgate_protocol::rpc::{self, Request, Response, RpcError};
use tollgate_protocol::{
    Descriptor, HOMES, IpPrefix, RelayId, Sighting, Signed, Timestamp, ValidatorId, homes,
};

use crate::{Route, Uplink};

/// After a small change of the committee, a relay tells everyone within so many heartbeats, which is about an epoch.
const SPREAD_TURNS: u8 = 5;

/// What one relay has told the directory, and whose turn it is to hear from it.
#[derive(Debug, Default)]
pub struct Homes {
    turn: u64,
    told: Option<Told>,
    /// The last `f` homes that said that the relay was elsewhere, or outranked. They are not believed again until it
    /// moves, or liars could have every relay call every validator all the time.
    doubted: VecDeque<ValidatorId>,
}

#[derive(Debug)]
struct Told {
    descriptor: Descriptor,
    address: IpPrefix,
    validators: Vec<ValidatorId>,
    /// How many heartbeats have been due since those changed.
    turns_outdated: u8,
}

impl Told {
    /// Whether a heartbeat will do among these validators. They pass it on to any newcomer, and most have signed for
    /// where the relay is. So while few have changed, relays need not all tell everyone at once.
    fn will_do(&mut self, relay: RelayId, validators: &[ValidatorId]) -> bool {
        if self.validators == validators {
            return true;
        }
        self.turns_outdated = self.turns_outdated.saturating_add(1);
        let kept = validators.iter().filter(|id| self.validators.contains(id)).count();
        let changed = self.validators.len().max(validators.len()) - kept;
        3 * changed < kept && self.turns_outdated <= relay.0[0] % SPREAD_TURNS
    }
}

impl Homes {
    /// Notes that every validator was sent this descriptor, by a relay that they see at `address`.
    pub fn told_all(&mut self, uplink: &Uplink, descriptor: Descriptor, address: IpPrefix) {
        if self.told.as_ref().is_some_and(|told| told.address != address) {
            self.doubted.clear();
        }
        self.told =
            Some(Told { descriptor, address, validators: uplink.validators(), turns_outdated: 0 });
    }

    /// Sends a descriptor to this turn's homes, or to the next in line for each that fails. Returns their sightings
    /// and clocks, or `None` if it is time to ask and tell every validator.
    pub async fn heartbeat(
        &mut self,
        uplink: &Uplink,
        descriptor: Signed<Descriptor>,
    ) -> Option<Vec<(Signed<Sighting>, Timestamp)>> {
        let told = self.told.as_mut()?;
        let new = descriptor.unverified();
        // An address with no certificate is taken only from that address, and so cannot be passed on.
        if new.prefix.is_none()
            || *new != (Descriptor { serial: new.serial, ..told.descriptor.clone() })
            || !told.will_do(descriptor.signer(), &uplink.validators())
        {
            return None;
        }
        self.turn += 1;
        let routes = uplink.home_routes(descriptor.signer(), self.turn);
        // A second home is for when the first fails, and the next turn has another.
        let wanted = if uplink.is_stalled_with_all_up() { 1 } else { HOMES }.min(routes.len());
        let request = bytes::Bytes::from(rpc::encode(&Request::Heartbeat(descriptor.into())));
        let request = &request;
        let ask = |route: Arc<dyn Route>| async move {
            (route.validator(), uplink.exchange(&*route, request.clone()).await)
        };
        let mut untried = routes.into_iter().take(wanted + uplink.max_liars());
        let mut asked: FuturesUnordered<_> = untried.by_ref().take(wanted).map(ask).collect();
        let mut answers = Vec::new();
        while answers.len() < wanted {
            match tokio::time::timeout(Uplink::HEDGE_DELAY, asked.next()).await {
                Ok(Some((home, reply))) => {
                    let is_alarm = match &reply {
                        Ok(Response::Sighting(seen, _)) => {
                            seen.unverified().address != told.address
                        }
                        reply => reply.as_ref().err() == Some(&RpcError::Outranked.into()),
                    };
                    if is_alarm && !home.is_some_and(|home| self.doubted.contains(&home)) {
                        self.doubted.extend(home);
                        self.doubted.drain(..self.doubted.len().saturating_sub(uplink.max_liars()));
                        return None;
                    }
                    match reply {
                        Ok(Response::Sighting(seen, clock)) => answers.push((seen, clock)),
                        _ => asked.extend(untried.next().map(ask)),
                    }
                }
                Ok(None) => return None,
                Err(_) => asked.push(ask(untried.next()?)),
            }
        }
        Some(answers).filter(|answers| !answers.is_empty())
    }
}

impl Uplink {
    /// Its routes, in the order in which a relay calls validators in this turn.
    pub fn home_routes(&self, relay: RelayId, turn: u64) -> Vec<Arc<dyn Route>> {
        let routes = self.routes();
        // A route that may lead to any validator is named by its place.
        let name = |(place, route): (usize, &Arc<dyn Route>)| {
            (route.validator().unwrap_or(ValidatorId([place as u8; 32])), route.clone())
        };
        let named: BTreeMap<_, _> = routes.iter().enumerate().map(name).collect();
        let order = homes(relay, turn, &Vec::from_iter(named.keys().copied()));
        order.iter().map(|validator| named[validator].clone()).collect()
    }
}

#[cfg(test)]
mod tests;
