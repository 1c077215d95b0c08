//! Why a relay that works gets few users.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::{Entry, Prospects};

use crate::overview::Sources;
use crate::{ExitConfig, Notice};

/// Asks a validator how the relay is dealt, about once an epoch.
pub(crate) async fn follow_prospects(relay: Arc<Sources>) {
    let epoch = Duration::from_millis(relay.uplink.network().params().epoch_ms);
    let mut registration = relay.registration.clone();
    while registration.wait_for(|registration| registration.is_listed).await.is_ok() {
        let read = |response| match response {
            Response::Prospects(prospects) => Some(prospects),
            _ => None,
        };
        if let Ok(prospects) = relay.uplink.ask(&Request::Prospects(relay.id), read).await {
            *relay.prospects.lock() = Some(prospects);
        }
        sleep(epoch.mul_f32(tollgate_runtime::random_range(0.5..1.5))).await;
        relay.uplink.until_unstalled().await;
    }
}

/// The gravest reason. Until a validator has given `prospects`, only the relay's own settings are known.
pub(crate) fn explain(
    exit: &ExitConfig,
    prospects: Option<Prospects>,
    is_idle: bool,
) -> Option<Notice> {
    let notice = |is_fault, what: &str, advice: &str| {
        Some(Notice { is_fault, what: what.into(), advice: advice.into() })
    };
    let is_second_hop = exit.enabled && exit.second_hop_only;
    if is_second_hop && prospects.is_some_and(|it| !it.is_approved) {
        return notice(
            true,
            "The relay is dealt to no users: it takes only second hops, and the validators have not approved it.",
            "Ask them to run `tollgate wallet approve exit` with its id, or remove `exit.second_hop_only`.",
        );
    }
    match prospects {
        _ if !is_idle => None,
        Some(Prospects { entry: Entry::Exits, .. }) | None if !exit.enabled => notice(
            false,
            "The relay is idle because it is no exit, and this network's users go straight to exits unless those are blocked.",
            "A faster link would not help. The validators can change that with `tollgate wallet vote entry any-relay`.",
        ),
        Some(Prospects { entry: Entry::Exits, .. }) if is_second_hop => notice(
            false,
            "The relay is idle because it takes only second hops, and this network's users take one hop where they can.",
            "The validators can change that with `tollgate wallet vote entry any-relay`.",
        ),
        Some(Prospects { is_hosted: true, .. }) if !is_second_hop => notice(
            false,
            "The relay is idle because its address is on the hosting list, whose relays share a small part of all users.",
            "Its score and its pay for each byte are not affected. A home connection with IPv4 gets more users.",
        ),
        Some(Prospects { is_crowded: true, .. }) => notice(
            false,
            "The relay is idle because many relays have addresses near its own, and they share their users.",
            "Its score and its pay for each byte are not affected. Another provider's connection gets more users.",
        ),
        _ => notice(
            false,
            "The relay was nearly idle in the last epoch, and neither its settings nor its address hold it back.",
            "Users come as they need new relays, so leave it running. `tollgate relay explain` says how it is dealt.",
        ),
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::testing::payout;
    use tollgate_protocol::{ByteCount, Payout, Rate, RelayId};

    use super::*;

    #[test]
    fn probes_do_not_make_a_relay_busy() {
        let row = payout(RelayId([1; 32]), Some(Rate::mbps(50)), ByteCount(640_000_000));
        assert!(!row.was_idle(600_000));
        assert!(Payout { probe_bytes: ByteCount(639_995_000), ..row }.was_idle(600_000));
    }

    #[test]
    fn an_idle_relay_is_told_the_gravest_reason_and_a_busy_one_nothing() {
        let usual = Prospects {
            entry: Entry::AnyRelay,
            is_approved: false,
            is_hosted: false,
            is_crowded: false,
        };
        let hosted = Prospects { is_hosted: true, ..usual };
        let volunteer = ExitConfig::default();
        let second = ExitConfig { enabled: true, second_hop_only: true, ..ExitConfig::default() };
        for (exit, prospects, reason) in [
            (&volunteer, None, "no exit"),
            (&volunteer, Some(Prospects { entry: Entry::Exits, ..hosted }), "no exit"),
            (&volunteer, Some(hosted), "hosting list"),
            (&volunteer, Some(Prospects { is_crowded: true, ..usual }), "near its own"),
            (&volunteer, Some(usual), "neither"),
            (&second, Some(Prospects { is_approved: true, ..hosted }), "neither"),
        ] {
            let Notice { what, is_fault, .. } = explain(exit, prospects, true).unwrap();
            assert!(what.contains(reason) && !is_fault, "{what}");
            assert_eq!(explain(exit, prospects, false), None);
        }
        assert!(explain(&second, Some(usual), false).is_some_and(|notice| notice.is_fault));
    }
}
