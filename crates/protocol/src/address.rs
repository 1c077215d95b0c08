//! Where relays are. None of this is in the log, which would make it a censor's block list: the log
//! has only a tag for each IP prefix.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use crate::{
    Certified, Digest, Disguise, Epoch, EraNumber, ExitPolicy, Network, NetworkId, Payout, Proof,
    RelayId, RowProof, Signed, Statement, ValidatorId, is_public,
};

byte_string! {
    /// Equal for relays in one [`RoutedPrefix`]. It hashes a certificate, so it cannot be reversed by trying
    /// every prefix without a quorum's help.
    AddressTag, 16
}
byte_string! {
    /// A client proves in its TLS hello that it knows this. Anyone else reaches the relay's cover site.
    BridgeSecret, 16
}

message! {
    /// One subscriber's addresses: an IPv4 /32, or an IPv6 /56 (RFC 6177). Rate limits are keyed by it.
    #[derive(Copy, PartialOrd, Ord, Hash)]
    pub struct IpPrefix(IpAddr);

    /// An IPv4 /24 or an IPv6 /48: the smallest block that is routed by itself, and so the largest
    /// that is likely to hang on one link.
    #[derive(Copy, PartialOrd, Ord, Hash)]
    pub struct RoutedPrefix(IpAddr);

    /// How to reach a relay: all that a client needs to connect.
    pub struct Contact {
        /// Who is there.
        pub relay: RelayId,
        /// Where it listens.
        pub address: SocketAddr,
        /// The digest of its TLS public key.
        pub pin: Digest,
        /// Without this it is an ordinary web server.
        pub bridge_secret: BridgeSecret,
        /// What the handshake should look like.
        pub disguise: Disguise,
        /// Set if it is behind NAT. `address` then only tells its IP prefix, and takes no connections.
        pub via: Option<Rendezvous>,
    }

    /// A reachable relay that passes calls on to one behind NAT, so that a hole can be punched.
    #[derive(Copy)]
    pub struct Rendezvous {
        /// Who it is. It sees a caller's address, which a client must remember after the rest has changed.
        pub relay: RelayId,
        /// Where it listens.
        pub address: SocketAddr,
        /// The digest of its TLS public key.
        pub pin: Digest,
        /// Its bridge secret.
        pub bridge_secret: BridgeSecret,
        /// What the handshake should look like.
        pub disguise: Disguise,
    }

    /// What a relay tells the directory, under its own key.
    pub struct Descriptor {
        /// How to reach it.
        pub contact: Contact,
        /// Where it connects to on the open internet, unless it connects only to other relays.
        pub exit: Option<ExitPolicy>,
        /// The validators' certificate over its IP prefix, from which its tag follows. A relay that has
        /// moved has none until they have a quorum. Only users who have prepaid it then take its address.
        pub prefix: Option<Certified<RoutedPrefix>>,
        /// A higher one replaces a lower. Each announcement raises it, to show that the relay lives.
        pub serial: u64,
    }

    /// One validator's word that a request for this relay came from this address. It takes no quorum.
    #[derive(Copy)]
    pub struct Sighting {
        /// Whom the request named.
        pub relay: RelayId,
        /// Where it came from.
        pub address: IpPrefix,
    }

    /// A relay as the directory hands it out.
    pub struct Listing {
        /// How to reach it.
        pub descriptor: Signed<Descriptor>,
        /// Its latest payout row, which has its score. A new relay has none.
        pub payout: Option<RowProof<Payout>>,
    }

    /// Asks for the relays that a pass reveals. It is signed by the pass's key.
    pub struct Discover {
        /// Proves that the signer paid for it.
        pub pass: Proof,
    }

    /// Asks for a few relays that can be reached, to test a relay's own listener or to serve as its rendezvous. Only a
    /// bonded relay may ask, and it always gets the same few.
    pub struct FindRendezvous;

    /// Asks for relays that the signer may know: those that its prober is drawn for.
    pub struct Locate {
        /// The epoch of the draw.
        pub epoch: Epoch,
        /// Whom it wants.
        pub relays: Vec<RelayId>,
    }
}

impl Contact {
    /// The port that even the strictest firewalls leave open.
    pub const HTTPS_PORT: u16 = 443;

    /// Whether it takes TCP connections on [`Self::HTTPS_PORT`].
    pub fn is_on_https_port(&self) -> bool {
        self.via.is_none() && self.address.port() == Self::HTTPS_PORT
    }
}

impl IpPrefix {
    /// The prefix that an address is in.
    pub fn of(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V6(v6) => Ipv6Addr::from_bits(v6.to_bits() >> 72 << 72).into(),
            v4 => v4,
        })
    }

    /// The lowest address in it, which for IPv4 is the only one.
    pub fn first_address(self) -> IpAddr {
        self.0
    }

    /// The routed prefix that it is in.
    pub fn routed(self) -> RoutedPrefix {
        RoutedPrefix::of(self.0)
    }
}

impl RoutedPrefix {
    /// The prefix that an address is in.
    pub fn of(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V4(v4) => Ipv4Addr::from_bits(v4.to_bits() >> 8 << 8).into(),
            IpAddr::V6(v6) => Ipv6Addr::from_bits(v6.to_bits() >> 80 << 80).into(),
        })
    }

    /// The lowest address in it.
    pub fn first_address(self) -> IpAddr {
        self.0
    }
}

impl Certified<RoutedPrefix> {
    /// What the log knows this prefix as.
    pub fn tag(&self) -> AddressTag {
        let digest = Digest::of("tollgate/tag/2", &self.signature());
        AddressTag(digest.prefix())
    }
}

impl Sighting {
    /// Whether more of these validators have signed it than can be liars.
    pub fn is_among(
        self,
        signed: &[Signed<Self>],
        network: NetworkId,
        validators: &[ValidatorId],
    ) -> bool {
        let has_signed = |validator: &&ValidatorId| {
            let its = signed.iter().find(|signed| signed.signer::<ValidatorId>() == **validator);
            its.is_some_and(|its| its.verify(network) == Ok(&self))
        };
        let liars = validators.len().saturating_sub(1) / 3;
        validators.iter().filter(has_signed).nth(liars).is_some()
    }
}

impl Descriptor {
    /// Whether it is an exit that users must not dial. The directory deals such a one only if it is approved.
    pub fn is_second_hop_only(&self) -> bool {
        self.exit.as_ref().is_some_and(ExitPolicy::is_second_hop_only)
    }

    /// Whether a validator may take it from this address. An address with no certificate must be
    /// one that the validator sees for itself.
    pub fn may_come_from(&self, from: IpPrefix) -> bool {
        self.prefix.is_some() || IpPrefix::of(self.contact.address.ip()) == from
    }
}

impl Signed<Descriptor> {
    /// The descriptor, if the relay that it names signed it, its address is in its prefix if it has one,
    /// and its rendezvous is public if it is.
    pub fn verify_descriptor(&self, network: &Network) -> Result<&Descriptor, BadListing> {
        let descriptor = self.verify_but_for_prefix(network)?;
        match &descriptor.prefix {
            Some(prefix) if prefix.verify(network).is_err() => Err(BadListing::RoutedPrefix),
            _ => Ok(descriptor),
        }
    }

    /// The same verdicts for many, whose certificates share a pairing. Each comes with a certificate that is known to be
    /// genuine, if there is one for its prefix. That one is not checked again.
    pub fn verify_descriptors(
        network: &Network,
        all: &[(&Self, Option<&Certified<RoutedPrefix>>)],
    ) -> Vec<Result<(), BadListing>> {
        let mut verdicts = Vec::new();
        let mut places = Vec::new();
        let mut certificates = Vec::new();
        for &(descriptor, genuine) in all {
            let verdict = descriptor.verify_but_for_prefix(network).map(drop);
            if let Some(prefix) = &descriptor.unverified().prefix
                && verdict.is_ok()
                && genuine != Some(prefix)
            {
                places.push(verdicts.len());
                certificates.push(prefix);
            }
            verdicts.push(verdict);
        }
        for (place, is_genuine) in
            places.into_iter().zip(Certified::verify_all(network, &certificates))
        {
            if !is_genuine {
                verdicts[place] = Err(BadListing::RoutedPrefix);
            }
        }
        verdicts
    }

    /// Checks all but its certificate's signature.
    fn verify_but_for_prefix(&self, network: &Network) -> Result<&Descriptor, BadListing> {
        let descriptor = self.verify(network.id()).map_err(|_| BadListing::Descriptor)?;
        if descriptor.contact.relay != self.signer() {
            return Err(BadListing::Descriptor);
        }
        if descriptor.exit.as_ref().is_some_and(|policy| !policy.fits()) {
            return Err(BadListing::Policy);
        }
        let Contact { address, via, .. } = descriptor.contact;
        if is_public(address.ip()) && via.is_some_and(|via| !is_public(via.address.ip())) {
            return Err(BadListing::Rendezvous);
        }
        if let Some(prefix) = &descriptor.prefix
            && *prefix.unverified() != RoutedPrefix::of(address.ip())
        {
            return Err(BadListing::RoutedPrefix);
        }
        Ok(descriptor)
    }
}

impl Listing {
    /// As [`Certified::newest_era`].
    pub fn newest_era(&self) -> EraNumber {
        let prefix = self.descriptor.unverified().prefix.as_ref().map(Certified::era);
        prefix.max(self.payout.as_ref().map(RowProof::newest_era)).unwrap_or_default()
    }

    /// The descriptor and the relay's row, if both are genuine.
    pub fn verify(&self, network: &Network) -> Result<(&Descriptor, Option<&Payout>), BadListing> {
        let descriptor = self.descriptor.verify_descriptor(network)?;
        match self.payout.as_ref().map(|payout| payout.verify(network)) {
            None => Ok((descriptor, None)),
            Some(Ok((row, _))) if row.relay == descriptor.contact.relay => {
                Ok((descriptor, Some(row)))
            }
            Some(_) => Err(BadListing::Payout),
        }
    }
}

/// Which part of a listing is not genuine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadListing {
    #[error("the descriptor was not signed by its relay")]
    Descriptor,
    #[error("the relay's address is not in the IP prefix that validators certified for it")]
    RoutedPrefix,
    #[error("the relay's rendezvous is at a private address, which would be its caller's own")]
    Rendezvous,
    #[error("the relay's exit policy is too long")]
    Policy,
    #[error("the score is forged, or another relay's")]
    Payout,
}

impl Statement for RoutedPrefix {
    const DOMAIN: &'static str = "tollgate/prefix/1";
    const IS_LASTING: bool = true;
}

impl Statement for Descriptor {
    const DOMAIN: &'static str = "tollgate/descriptor/4";
}

impl Statement for Sighting {
    const DOMAIN: &'static str = "tollgate/sighting/1";
}

impl Discover {
    /// How many relays one pass reveals, when there are that many.
    pub const RELAYS: usize = 4;
    /// The most approved exits that it shows besides.
    pub const APPROVED_EXITS: usize = 2;
}

impl Statement for Discover {
    const DOMAIN: &'static str = "tollgate/discover/1";
}

impl Statement for FindRendezvous {
    const DOMAIN: &'static str = "tollgate/meet/1";
}

impl Statement for Locate {
    const DOMAIN: &'static str = "tollgate/locate/1";
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SecretKey;
    use crate::testing::Authority;

    #[test]
    fn a_sighting_takes_more_validators_than_can_lie() {
        let network = Authority::default().network().id();
        let keys = [0, 1, 2, 3, 4].map(|seed| SecretKey::from_seed([seed; 32]));
        let validators: Vec<ValidatorId> = keys[..4].iter().map(SecretKey::id).collect();
        let sighting =
            Sighting { relay: RelayId([9; 32]), address: IpPrefix::of([81, 2, 3, 4].into()) };
        let neighbour = Sighting { address: IpPrefix::of([81, 2, 3, 5].into()), ..sighting };
        let sign = |signer: usize, sighting| Signed::new(network, &keys[signer], sighting);
        let holds = |second| sighting.is_among(&[sign(0, sighting), second], network, &validators);
        assert!(holds(sign(3, sighting)));
        assert!(
            !holds(sign(0, sighting)) && !holds(sign(4, sighting)) && !holds(sign(1, neighbour))
        );
    }

    #[test]
    fn a_prefix_is_a_slash_24_or_a_slash_48() {
        let prefix = |address: &str| RoutedPrefix::of(address.parse().unwrap());
        assert_eq!(prefix("192.0.2.1"), prefix("192.0.2.254"));
        assert_eq!(prefix("192.0.2.1"), prefix("::ffff:192.0.2.7"));
        assert_ne!(prefix("192.0.2.1"), prefix("192.0.3.1"));
        assert_eq!(prefix("2001:db8:1::1"), prefix("2001:db8:1:ffff::1"));
        assert_ne!(prefix("2001:db8:0::1"), prefix("2001:db8:1::1"));
    }
}
