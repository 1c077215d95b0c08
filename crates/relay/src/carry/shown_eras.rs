//! Eras that a client has shown to a relay which cannot ask the validators for them.
//!
//! They count only for that client's own channels. Whoever has the keys of the relay's newest era can prove a false
//! successor, and a relay that is cut off cannot look for its rival. Such a forger gains nothing here, since he could
//! as well forge a channel of the era that the relay knows.

use parking_lot::Mutex;
use tollgate_protocol::rpc::{Reply, Response, RpcError};
use tollgate_protocol::{EraNumber, EraProof, Network};

/// The network as one connection has shown it, if that is further than the relay has followed.
#[derive(Default)]
pub(super) struct ShownEras(Mutex<Option<Network>>);

impl ShownEras {
    /// Answers `ShowEras`. It succeeds only if this page has brought a new era.
    pub async fn take(&self, own: &Network, page: Vec<EraProof>) -> Reply {
        let known = self.beyond(own).unwrap_or_else(|| own.clone());
        let before = known.era();
        let Some(first) = page.first() else { return Err(RpcError::Forbidden) };
        if first.era.number > before.next() {
            return Err(RpcError::LacksEras(before));
        }
        if !EraProof::is_page(&page) || page.iter().all(|proof| proof.era.number <= before) {
            return Err(RpcError::Forbidden);
        }
        let follow = move || {
            let trial = known.detached();
            trial.follow(&page);
            trial
        };
        let trial = tollgate_runtime::spawn_blocking(follow).await.or(Err(RpcError::Busy))?;
        // A restart may have undone channels and receipts, so the relay must follow that itself.
        if trial.era() == before || trial.log() != own.log() {
            return Err(RpcError::Forbidden);
        }
        *self.0.lock() = Some(trial);
        Ok(Response::Shown)
    }

    /// The network by which to check a proof of this era, if the relay knows that era or has been shown it.
    pub fn network_for(&self, own: &Network, era: EraNumber) -> Option<Network> {
        if era <= own.era() {
            return Some(own.clone());
        }
        self.beyond(own).filter(|shown| era <= shown.era())
    }

    /// What was shown is void once the relay has learnt otherwise.
    fn beyond(&self, own: &Network) -> Option<Network> {
        let newest = own.era();
        let shown = self.0.lock().clone()?;
        let agrees = shown.digest_of(newest) == own.digest_of(newest) && own.rivals().is_none();
        (agrees && shown.era() > newest).then_some(shown)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::{Boundary, Params};

    use super::*;

    #[tokio::test]
    async fn shown_eras_count_for_one_connection_and_only_if_they_are_proven() {
        let validators = Authority::new(Params::for_epoch_ms(1000), Vec::new());
        let own = validators.network().detached();
        validators.begin_era(Boundary::ORIGIN);
        validators.begin_era(Boundary::ORIGIN);
        let eras = validators.network().eras_after(EraNumber::GENESIS);
        let shown = ShownEras::default();

        let skipping = shown.take(&own, eras[1..].to_vec()).await;
        assert_eq!(skipping, Err(RpcError::LacksEras(EraNumber::GENESIS)));
        let forged = EraProof { certificate: eras[1].certificate, ..eras[0].clone() };
        assert_eq!(shown.take(&own, vec![forged]).await, Err(RpcError::Forbidden));
        assert!(shown.network_for(&own, EraNumber(1)).is_none());

        assert_eq!(shown.take(&own, eras.clone()).await, Ok(Response::Shown));
        assert!(shown.network_for(&own, EraNumber(2)).is_some());
        assert!(shown.network_for(&own, EraNumber(3)).is_none());
        assert_eq!(own.era(), EraNumber::GENESIS, "the relay has taken a stranger's word");
        assert_eq!(shown.take(&own, eras).await, Err(RpcError::Forbidden));
    }
}
