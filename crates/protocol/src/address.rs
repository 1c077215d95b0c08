//! Where relays are. None of this is in the log, which would make it a censor's block list: the log
//! has only a tag for each address.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use crate::{
    Certified, Digest, Epoch, Network, Payout, Proof, RelayId, RowProof, Signed, Statement,
};

byte_string! {
    /// Equal for relays at one address. It hashes a certificate, so it cannot be reversed by trying
    /// every address without a quorum's help.
    AddressTag, 16
}
byte_string! {
    /// Shown to a relay, inside TLS, to get past its decoy.
    Knock, 16
}

message! {
    /// One subscriber's line: an IPv4 address, or an IPv6 /56.
    #[derive(Copy, PartialOrd, Ord, Hash)]
    pub struct Line(IpAddr);

    /// How to reach a relay: all that a client needs to connect.
    pub struct Contact {
        /// Who is there.
        pub relay: RelayId,
        /// Where it listens.
        pub address: SocketAddr,
        /// The digest of its TLS public key.
        pub pin: Digest,
        /// Without this it is an ordinary web server.
        pub knock: Knock,
        /// Set if it is behind NAT. `address` then only tells its line, and takes no connections.
        pub via: Option<Meeting>,
    }

    /// A reachable relay that passes calls on to one behind NAT, so that a hole can be punched.
    #[derive(Copy)]
    pub struct Meeting {
        /// Where it listens.
        pub address: SocketAddr,
        /// The digest of its TLS public key.
        pub pin: Digest,
        /// Its knock.
        pub knock: Knock,
    }

    /// What a relay tells the directory, under its own key.
    pub struct Descriptor {
        /// How to reach it.
        pub contact: Contact,
        /// Whether it connects to the open internet, or only to other relays.
        pub exit: bool,
        /// The validators' certificate over its line, from which its tag follows.
        pub line: Certified<Line>,
        /// A higher one replaces a lower. Each announcement raises it, to show that the relay lives.
        pub serial: u64,
    }

    /// A relay as the directory hands it out.
    pub struct Listing {
        /// How to reach it.
        pub descriptor: Signed<Descriptor>,
        /// Its latest payout row, which has its score. A new relay has none.
        pub standing: Option<RowProof<Payout>>,
    }

    /// Asks for the relays that a pass reveals. It is signed by the pass's key.
    pub struct Discover {
        /// Proves that the signer paid for it.
        pub pass: Proof,
    }

    /// Asks for a few relays that can be reached, to test a relay's own door or to meet at. Only a
    /// bonded relay may ask, and it always gets the same few.
    pub struct Meet;

    /// Asks for relays that the signer may know: those that its seat is drawn for.
    pub struct Locate {
        /// The epoch of the draw.
        pub epoch: Epoch,
        /// Whom it wants.
        pub relays: Vec<RelayId>,
    }
}

impl Line {
    /// The line that an address is on.
    pub fn of(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V6(v6) => Ipv6Addr::from_bits(v6.to_bits() >> 72 << 72).into(),
            v4 => v4,
        })
    }

    /// The lowest address on it, which for IPv4 is the only one.
    pub fn first_address(self) -> IpAddr {
        self.0
    }
}

impl Certified<Line> {
    /// What the log knows this line as.
    pub fn tag(&self) -> AddressTag {
        let digest = Digest::of("tollgate/tag/1", &self.signature());
        AddressTag(digest.prefix())
    }
}

impl Signed<Descriptor> {
    /// The descriptor, if the relay that it names signed it, and its address is on its line.
    pub fn verify_descriptor(&self, network: &Network) -> Result<&Descriptor, BadListing> {
        let descriptor = self.verify(network.id()).map_err(|_| BadListing::Descriptor)?;
        if descriptor.contact.relay != self.signer() {
            return Err(BadListing::Descriptor);
        }
        if descriptor.line.verify(network) != Ok(&Line::of(descriptor.contact.address.ip())) {
            return Err(BadListing::Line);
        }
        Ok(descriptor)
    }
}

impl Listing {
    /// The descriptor and the relay's row, if both are genuine.
    pub fn verify(&self, network: &Network) -> Result<(&Descriptor, Option<&Payout>), BadListing> {
        let descriptor = self.descriptor.verify_descriptor(network)?;
        match self.standing.as_ref().map(|standing| standing.verify(network)) {
            None => Ok((descriptor, None)),
            Some(Ok((row, _))) if row.relay == descriptor.contact.relay => {
                Ok((descriptor, Some(row)))
            }
            Some(_) => Err(BadListing::Standing),
        }
    }
}

/// Which part of a listing is not genuine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadListing {
    #[error("the descriptor was not signed by its relay")]
    Descriptor,
    #[error("the relay's address is not on the line that validators certified for it")]
    Line,
    #[error("the score is forged, or another relay's")]
    Standing,
}

impl Statement for Line {
    const DOMAIN: &'static str = "tollgate/line/1";
}

impl Statement for Descriptor {
    const DOMAIN: &'static str = "tollgate/descriptor/1";
}

impl Discover {
    /// How many relays one pass reveals, when there are that many.
    pub const RELAYS: usize = 4;
}

impl Statement for Discover {
    const DOMAIN: &'static str = "tollgate/discover/1";
}

impl Statement for Meet {
    const DOMAIN: &'static str = "tollgate/meet/1";
}

impl Statement for Locate {
    const DOMAIN: &'static str = "tollgate/locate/1";
}
