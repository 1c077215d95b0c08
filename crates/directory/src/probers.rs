//! Where probers take invitations to each other's teams. They announce in every epoch, so none of it is saved.

use std::collections::BTreeMap;

use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Draw, Epoch, LocateProbers, NetworkId, ProberContact, ProberId, Signed};

/// One validator's table of probers' addresses. It has at most one entry for each bonded prober.
#[derive(Debug, Default)]
pub struct ProberDirectory(BTreeMap<ProberId, Signed<ProberContact>>);

impl ProberDirectory {
    /// An announcement counts from the epoch before its own until this many after.
    const LIFE_EPOCHS: u64 = 2;

    /// Takes an announcement in the epoch `now`. The caller has checked the signer's bond.
    pub fn announce(
        &mut self,
        network: NetworkId,
        now: Epoch,
        signed: Signed<ProberContact>,
    ) -> Result<(), RpcError> {
        let epoch = signed.verify(network).or(Err(RpcError::Forbidden))?.epoch;
        if epoch > now.next() {
            return Err(RpcError::NotYet);
        }
        if self.0.get(&signed.signer()).is_none_or(|known| known.unverified().epoch <= epoch) {
            self.0.insert(signed.signer(), signed);
        }
        self.0.retain(|_, known| known.unverified().epoch.plus(Self::LIFE_EPOCHS) >= now);
        Ok(())
    }

    /// The addresses of the probers on a draw's roster, for one of them.
    pub fn locate(
        &self,
        network: NetworkId,
        draw: Option<&Draw>,
        request: &Signed<LocateProbers>,
    ) -> Result<Vec<Signed<ProberContact>>, RpcError> {
        let roster = draw.map(Draw::roster);
        let roster = roster.filter(|roster| roster.epoch == request.unverified().epoch);
        let roster = roster.ok_or(RpcError::NotYet)?;
        if roster.prober_place(request.signer()).is_none() || request.verify(network).is_err() {
            return Err(RpcError::Forbidden);
        }
        Ok(roster.probers.iter().filter_map(|prober| self.0.get(&prober.id)).cloned().collect())
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{
        Amount, BridgeSecret, Contact, Digest, Params, Rate, Roster, RosterProber, SecretKey,
    };

    use super::*;

    const NETWORK: NetworkId = NetworkId([1; 32]);

    fn key(seed: u8) -> SecretKey {
        SecretKey::from_seed([seed; 32])
    }

    fn contact(seed: u8, epoch: u64, port: u16) -> Signed<ProberContact> {
        let contact = Contact {
            relay: key(seed).id(),
            address: ([192, 0, 2, seed], port).into(),
            pin: Digest::ZERO,
            bridge_secret: BridgeSecret(Digest::ZERO.prefix()),
            disguise: Default::default(),
            via: None,
        };
        Signed::new(NETWORK, &key(seed), ProberContact { epoch: Epoch(epoch), contact })
    }

    #[test]
    fn only_a_prober_on_the_roster_is_shown_the_newest_live_addresses_of_the_others() {
        let prober = |seed| RosterProber::new(key(seed).id(), Amount(1), Rate::mbps(20));
        let mut probers = Vec::from([1, 2].map(prober));
        probers.sort_by_key(|prober| prober.id);
        let roster = Roster { epoch: Epoch(5), relays: Vec::new(), probers };
        let draw = Draw::new(&Params::for_epoch_ms(60_000), roster, Digest::ZERO);
        let mut directory = ProberDirectory::default();
        for signed in [contact(1, 5, 443), contact(1, 4, 80), contact(2, 2, 80), contact(3, 5, 80)]
        {
            directory.announce(NETWORK, Epoch(5), signed).unwrap();
        }
        assert_eq!(directory.announce(NETWORK, Epoch(5), contact(1, 7, 80)), Err(RpcError::NotYet));
        let foreign = directory.announce(NetworkId([2; 32]), Epoch(5), contact(1, 5, 80));
        assert_eq!(foreign, Err(RpcError::Forbidden));

        let ask = |seed| {
            let request = Signed::new(NETWORK, &key(seed), LocateProbers { epoch: Epoch(5) });
            directory.locate(NETWORK, Some(&draw), &request)
        };
        assert_eq!(ask(2), Ok(vec![contact(1, 5, 443)]));
        assert_eq!(ask(3), Err(RpcError::Forbidden));
    }
}
