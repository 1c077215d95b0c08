//! An invitation to a volunteer's own relay, for her family and friends.

use anyhow::Context;
use tollgate_platform::files;
use tollgate_protocol::Amount;
use tollgate_relay::Config;
use tollgate_uplink::{Uplink, find_validators};
use tollgate_wallet::{GiftRequest, Introduction, Invitation, Origin, RequestId};

/// Any gift comes from the relay's earnings. The same request gives the same gift.
pub async fn make(
    config: &Config,
    gift: Option<(RequestId, Amount)>,
    origin: Origin,
) -> anyhow::Result<Invitation> {
    anyhow::ensure!(
        !config.exit.second_hop_only,
        "users do not dial this relay, since it has `exit.second_hop_only`; invite them with `tollgate wallet gift --invite`"
    );
    let contact = tollgate_relay::last_contact(config, &files::read_key(&config.key)?).context(
        "the relay has no address yet; run it until `tollgate relay status` says how it is reached",
    )?;
    let (network, endpoints) = find_validators(&config.network, config.uplink_source()).await?;
    let own = Introduction { contact, exit: config.exit.enabled };
    let uplink = Uplink::direct(network, &endpoints, config.uplink_source());
    let mirrors = uplink.mirrors(&Default::default()).await.unwrap_or_default();
    let mut invitation = Invitation::to(uplink.network(), vec![own], Vec::from_iter(mirrors));
    if let Some((id, amount)) = gift {
        let request = GiftRequest { id, amount, origin, invitation: Some(invitation.clone()) };
        let gift = tollgate_app::owner::give(&config.key, &config.data, uplink, request);
        invitation.gift = Some(gift.await?);
    }
    Ok(invitation)
}
