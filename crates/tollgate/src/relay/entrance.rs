//! Makes the network's file from a volunteer's link. Validators are trusted for none of it.

use anyhow::{Context, bail, ensure};
use futures::future::select_ok;
use tollgate_config::network_file::Contents;
use tollgate_protocol::rpc::{self, Request, Response};
use tollgate_protocol::{Endpoint, Epoch, EraNumber, Network};
use tollgate_uplink::{Direct, ask_seeds, exchange, sitting_validators};
use tollgate_wallet::Entrance;

pub async fn fetch(entrance: &Entrance) -> anyhow::Result<Contents> {
    let endpoint = |(id, api)| Endpoint { id, api, peers: String::new() };
    let named = Vec::from_iter(entrance.validators.iter().cloned().map(endpoint));
    let found = match fetch_from(entrance, &named).await {
        Err(_) if !entrance.seeds.is_empty() => {
            fetch_from(entrance, &ask_seeds(&entrance.seeds, None).await).await
        }
        found => found,
    };
    found.context(
        "none of the link's validators answered; check your connection, or ask for a newer link",
    )
}

async fn fetch_from(entrance: &Entrance, known: &[Endpoint]) -> anyhow::Result<Contents> {
    ensure!(!known.is_empty(), "no validator is known");
    let (network, _) = select_ok(known.iter().map(|it| Box::pin(ask(entrance, it)))).await?;
    let eras = network.saved_eras().proofs;
    let (endpoints, _) = sitting_validators(&network, known, Epoch(0)).await;
    Ok(Contents {
        seeds: entrance.seeds.clone(),
        mirrors: Vec::new(),
        witnesses: Default::default(),
        genesis: network.genesis().clone(),
        eras,
        endpoints,
    })
}

/// The genesis and the eras that the link names.
async fn ask(entrance: &Entrance, validator: &Endpoint) -> anyhow::Result<Network> {
    let route = Direct::new(entrance.id.unwrap_or(entrance.genesis), validator, None);
    let call = async |request: Request| exchange(&route, rpc::encode(&request).into()).await;
    let Response::Network(file) = call(Request::Network).await? else { bail!("it has no genesis") };
    let mut eras = Vec::new();
    let newest = entrance.era.map_or(0, |(number, _)| number.0 as usize);
    while eras.len() < newest {
        match call(Request::Eras(EraNumber(eras.len() as u64))).await? {
            Response::Eras(page) if !page.is_empty() => eras.extend(page),
            _ => bail!("it is behind"),
        }
    }
    let network = Network::with_eras(file.genesis, &eras[..newest])?;
    let has_era = entrance.era.is_none_or(|(number, it)| network.digest_of(number) == Some(it));
    ensure!(network.genesis_hash() == entrance.genesis && has_era, "it runs another network");
    Ok(network)
}
