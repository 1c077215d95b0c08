//! Eras for a validator that has not executed the blocks that began them.

use futures::future::join_all;
use tollgate_protocol::{EraNumber, EraProof, codec};

use crate::context::Context;
use crate::sync::peers::Peers;
use crate::wire::message::Fetch;

/// Asks all peers for eras, until it knows this one or they have no more.
pub async fn catch_up(context: &Context, peers: &Peers, wanted: EraNumber) {
    let mut known = context.network.era();
    while known < wanted {
        let ask = async |peer| {
            let answer = peers.ask(peer, Fetch::Eras(known)).await?;
            let eras: Vec<EraProof> = codec::decode(&answer, answer.len()).ok()?;
            EraProof::is_page(&eras).then_some(eras)
        };
        let offered = join_all(peers.shuffled().into_iter().map(ask)).await;
        let offered = Vec::from_iter(offered.into_iter().flatten().flatten());
        let network = context.network.clone();
        context.host.compute(move || network.follow(&offered)).await;
        if std::mem::replace(&mut known, context.network.era()) == known {
            return;
        }
    }
}
