//! Collecting `f + 1` validators' signatures on the relays that a pass reveals.
//!
//! A user then needs one request to know that she has an honest validator's whole deal. Peers sign for a pass's
//! key without seeing its proof, since members know every address and the directory's secret anyway.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tollgate_protocol::{Attestation, Question, Signed, ValidatorId, ValidatorList, codec};

use crate::context::Context;
use crate::sync::peers::Peers;
use crate::wire::message::Fetch;

/// Two round trips across the world. After that, two more are asked for each that is still lacking. Asking all the rest
/// would have every member deal for nearly every pass, as soon as a few are slow.
const HEDGE_DELAY: Duration = Duration::from_millis(500);

/// `own`, and enough members' attestations that agree with it, if so many do. Its questions may wait for so long to
/// share a write.
pub async fn confirm(
    context: &Context,
    peers: &Peers,
    list: &ValidatorList,
    question: Question,
    own: Signed<Attestation>,
    coalescing: Duration,
) -> Option<Vec<Signed<Attestation>>> {
    let wanted = list.members.len().saturating_sub(1) / 3 + 1;
    let deal = own.unverified().clone();
    let ask = |peer: ValidatorId| {
        let deal = &deal;
        async move {
            let answer = peers.ask_soon(coalescing, peer, Fetch::Deal(question)).await?;
            let signed = codec::decode::<Signed<Attestation>>(&answer, answer.len()).ok()?;
            let agrees = signed.verify(context.network.id()).ok()?.agrees(deal);
            (agrees && peer == signed.signer()).then_some(signed)
        }
    };
    let mut agreed = Vec::from_iter(list.members.contains(&context.me).then_some(own));
    let mut untried = peers.shuffled().into_iter().filter(|peer| list.members.contains(peer));
    let mut asked = FuturesUnordered::new();
    while agreed.len() < wanted {
        let lacking = (wanted - agreed.len()).saturating_sub(asked.len());
        asked.extend(untried.by_ref().take(lacking).map(ask));
        match context.host.within(HEDGE_DELAY, asked.next()).await {
            Some(answer) => agreed.extend(answer?),
            None => asked.extend(untried.by_ref().take(2 * (wanted - agreed.len())).map(ask)),
        }
    }
    Some(agreed)
}
