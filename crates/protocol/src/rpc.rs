//! How nodes talk to validators: one request and one response, as the body of `POST /v1/rpc`.
//!
//! It goes over TLS. For users who can reach nothing else, relays forward [`Sealed`] requests. No
//! answer is believed for coming from a validator: each carries a certificate, and an [`RpcError`]
//! only means "ask another".

use borsh::{BorshDeserialize, BorshDeserializeBounded, BorshSerialize};

use crate::codec::{self, DecodeError};
use crate::{
    Attested, BlindSignature, BlindedMessage, BlockingReport, Certified, Challenge, Checkpoint,
    Descriptor, Digest, Discover, Disowned, DrawChanges, DrawProof, Endpoint, Epoch, EpochSummary,
    EraNumber, EraProof, Extension, FindRendezvous, GatewayKey, Head, Holdings, Inquiry, IpPrefix,
    Listing, Locate, Measurement, MirrorList, NetworkFile, Payout, Piece, Proof, ProofOfWork,
    Refusal, RelayId, RoutedPrefix, RowAnswer, Sealed, Sighting, Signed, Testimony, Timestamp,
    Transaction, ValidatorList,
};

/// Where requests are posted.
pub const PATH: &str = "/v1/rpc";
/// The first byte of every request and response. A new [`Version`](crate::Version) of the protocol
/// leaves it as it is, and only adds variants.
pub const VERSION: u8 = 12;
/// The longest request.
pub const MAX_REQUEST_BYTES: usize = Transaction::MAX_BYTES + 128;
/// The longest response: a whole draw, of up to 1.8 million relays. See [`max_reply_bytes`] for each request's.
pub const MAX_RESPONSE_BYTES: usize = 128 << 20;
/// The longest that a validator holds a request for something that is about to happen, before it
/// answers [`RpcError::NotYet`].
pub const WAIT_MS: u64 = 10_000;

message! {
    /// What can be asked of a validator.
    #[allow(clippy::large_enum_variant, reason = "requests are not stored in numbers")]
    pub enum Request {
        /// The genesis, and where the current validators are.
        Network,
        /// The newest checkpoint. There is a new one about every second, even when nothing happens.
        Tip,
        /// Logs a transaction, and waits for the proof of its outcome.
        Submit(Transaction),
        /// The signatures of notes that have been paid for in this era, while it lasts. They are of no use to
        /// anyone else. It takes at most [`Note::MAX_AT_ONCE`](crate::Note::MAX_AT_ONCE).
        Mint(EraNumber, Vec<BlindedMessage>),
        /// A settled epoch. It waits for the next to settle.
        Epoch(Epoch),
        /// One relay's payout, or the proof that it has none. It waits likewise.
        Payout(Epoch, RelayId),
        /// One relay's measurement, likewise.
        Measurement(Epoch, RelayId),
        /// One piece of a settled epoch's payouts. The first says how many there are.
        Payouts(Epoch, u32),
        /// One piece of its measurements, likewise.
        Measurements(Epoch, u32),
        /// An epoch's roster and beacon. It waits for the next draw. Whoever gives the digest of the
        /// roster before it may get [`Response::DrawChanges`] instead.
        Draw(Epoch, Option<Digest>),
        /// The IP prefix that this request comes from, and the certificate for its routed prefix.
        IpPrefix,
        /// Gives this validator a relay's address. A relay tells every validator whenever that changes.
        Announce(Box<Signed<Descriptor>>),
        /// The relays that a pass reveals.
        Discover(Signed<Discover>),
        /// The relays that a prober is drawn for.
        Locate(Signed<Locate>),
        /// Rendezvous relays for a relay.
        FindRendezvous(Signed<FindRendezvous>),
        /// The key to seal requests to.
        GatewayKey,
        /// A user's request, which a relay forwards.
        Sealed(Sealed),
        /// The newest certified list of validators, and where this validator believes them to be.
        Validators,
        /// The address that this request comes from, signed for this relay, and the validator's clock.
        Sighting(RelayId),
        /// Shows a validator a list that may be newer than its disk.
        ShowValidators(Certified<ValidatorList>),
        /// Like `Discover`, with the signatures of more validators than can lie.
        Inquire(Box<Inquiry>),
        /// Which settled epochs this validator can show.
        Holdings,
        /// The newest head, for a node that remembers this one.
        Head(Option<Box<Certified<Head>>>),
        /// Says how far the log has come. A witness's request then waits for a newer head.
        Testify(Box<Signed<Testimony>>),
        /// The eras after this one. Relays answer it too.
        Eras(EraNumber),
        /// Shows a validator eras that it lacks, or a witness's approval of a restart.
        ShowEras(Vec<EraProof>),
        /// The validator's clock. It answers at once, and only if it would take claims.
        Clock,
        /// Like `Announce`, but the validator passes it on to the others. It is answered like `Sighting`.
        Heartbeat(Box<Signed<Descriptor>>),
        /// Like `Submit`, for a [`Withdrawal`](crate::Withdrawal). It waits for the notes' signatures too.
        Withdraw(Transaction),
        /// The mirrors that this validator lists.
        Mirrors,
        /// Says whether a relay is blocked. It is answered like `Announce`.
        ReportBlocking(Signed<BlockingReport>),
        /// A [part](crate::OfferedCopy::parts) of a block's copy. Only witnesses are told its digest.
        CopyPart(Digest),
        /// Gives a validator the copies that its `Behind` asked for. The last piece is answered like `Testify`.
        ReturnCopies(Box<Signed<crate::ReturnedCopies>>),
        /// Whether a pass would show any relay. From version 3.
        HasRelays,
        /// Retired, and refused. It keeps its number.
        ReturnEndedLog(Option<Box<Signed<crate::ReturnedCopies>>>),
        /// How a relay is dealt. Only a request from its own IP prefix is answered. From version 4.
        Prospects(RelayId),
        /// Gives this validator a prober's address. It is answered like `Announce`. From version 4.
        AnnounceProber(Box<Signed<crate::ProberContact>>),
        /// Where the probers on the roster are. From version 4.
        LocateProbers(Signed<crate::LocateProbers>),
        /// Says how much a relay is used. It is answered like `Announce`. From version 4.
        ReportUsage(Signed<crate::UsageReport>),
    }

    /// What a validator answers. The variants follow those of [`Request`].
    #[allow(missing_docs, reason = "each is described at its request")]
    pub enum Response {
        Network(Box<NetworkFile>),
        Tip(Certified<Checkpoint>),
        Proof(Proof),
        /// `None` where no such note has been paid for.
        Minted(Vec<Option<BlindSignature>>),
        Epoch(Certified<EpochSummary>),
        Payout(Box<RowAnswer<Payout>>),
        Measurement(Box<RowAnswer<Measurement>>),
        Payouts(Certified<EpochSummary>, Piece<Payout>),
        Measurements(Certified<EpochSummary>, Piece<Measurement>),
        Draw(DrawProof),
        IpPrefix(IpPrefix, Certified<RoutedPrefix>),
        Announced,
        /// Answers `Discover`, `Locate` and `FindRendezvous`.
        Listings(Vec<Listing>),
        GatewayKey(Certified<GatewayKey>),
        /// A [`Reply`] that only the user can open.
        Sealed(Vec<u8>),
        Validators(Box<Certified<ValidatorList>>, Vec<Endpoint>),
        Sighting(Signed<Sighting>, Timestamp),
        Shown,
        Attested(Box<Attested>),
        Holdings(Holdings),
        /// With the proof, if the node's own head is not on this log.
        Head(Box<Certified<Head>>, Option<Box<Certified<Disowned>>>),
        /// Answers `Head` and `Testify`: the validator wants a testimony with this nonce.
        Nonce(u128),
        /// Answers a witness.
        Extension(Box<Extension>),
        /// Likewise: the validator's log ends before the witness's head. It may want copies, from this height on.
        Behind(Option<u64>),
        DrawChanges(Box<DrawChanges>),
        /// Oldest first. There may be more if there are [`EraProof::MAX_AT_ONCE`].
        Eras(Vec<EraProof>),
        Clock(Timestamp),
        /// With no signatures if it was refused, or the mint is behind. Then ask with [`Request::Mint`].
        Withdrawn(Proof, Vec<BlindSignature>),
        Mirrors(Signed<MirrorList>),
        CopyPart(Vec<u8>),
        HasRelays(bool),
        /// Answers a witness, from version 4: the parts of proposed blocks, which it may fetch before their heads come.
        ComingParts(Vec<Digest>),
        Prospects(crate::Prospects),
        Probers(Vec<Signed<crate::ProberContact>>),
    }

    /// Why one validator, or the relay in between, gave no answer. Nothing certifies it.
    #[derive(thiserror::Error)]
    #[allow(missing_docs, reason = "each variant's message describes it")]
    pub enum RpcError {
        #[error("the validator is still catching up")]
        CatchingUp,
        #[error("too many requests; try again shortly")]
        Busy,
        #[error("the ledger did not get that far in time; if this goes on, the network may have halted")]
        NotYet,
        #[error("there is no such thing")]
        NotFound,
        #[error("that is not allowed for this key")]
        Forbidden,
        #[error("no validator could be reached")]
        Unreachable,
        #[error("bad request: {0}")]
        Malformed(String),
        #[error("a validator turned it down: {0}")]
        NotAdmitted(Refusal),
        #[error("nothing more is free just now; send it again with a proof of work")]
        WorkRequired(Challenge),
        #[error("the request was sealed to a key that is no longer in use")]
        StaleKey,
        #[error("this validator has not kept the rows of that epoch; ask one that keeps more")]
        Pruned,
        #[error("the relay has announced another descriptor, whose serial is as high")]
        Outranked,
        #[error("it knows no era after {0}, and was shown a later one's certificate")]
        LacksEras(EraNumber),
        #[error("the mint has more than it can sign; try again in a few seconds")]
        MintBehind,
    }
}

impl Request {
    /// What it asks to have logged.
    pub fn transaction(&self) -> Option<&Transaction> {
        match self {
            Self::Submit(transaction) | Self::Withdraw(transaction) => Some(transaction),
            _ => None,
        }
    }
}

impl Response {
    /// The newest era that a node must know to check it. That is only its sender's word.
    pub fn era(&self) -> EraNumber {
        match self {
            Self::Tip(tip) => tip.era(),
            Self::Proof(proof) | Self::Withdrawn(proof, _) => proof.era(),
            Self::Epoch(summary) | Self::Payouts(summary, _) | Self::Measurements(summary, _) => {
                summary.newest_era()
            }
            Self::Payout(answer) => answer.newest_era(),
            Self::Measurement(answer) => answer.newest_era(),
            Self::Draw(draw) => draw.beacon.era(),
            Self::DrawChanges(changes) => changes.beacon().era(),
            Self::IpPrefix(_, prefix) => prefix.era(),
            Self::Listings(all) => all.iter().map(Listing::newest_era).max().unwrap_or_default(),
            Self::GatewayKey(key) => key.era(),
            Self::Validators(list, _) => list.era(),
            Self::Head(head, _) => head.era(),
            Self::Extension(extension) => extension.head.era(),
            // The key that a request was sealed to has named the era already.
            Self::Sealed(_) => EraNumber::GENESIS,
            Self::Attested(answer) => answer
                .listings
                .iter()
                .map(Listing::newest_era)
                .fold(answer.validators.era(), Ord::max),
            Self::Network(_)
            | Self::Minted(_)
            | Self::Announced
            | Self::Sighting(..)
            | Self::Shown
            | Self::Holdings(_)
            | Self::Nonce(_)
            | Self::Behind(_)
            | Self::Clock(_)
            | Self::Mirrors(_)
            | Self::HasRelays(_)
            | Self::Prospects(_)
            | Self::Probers(_)
            | Self::CopyPart(_)
            | Self::ComingParts(_)
            | Self::Eras(_) => EraNumber::GENESIS,
        }
    }
}

/// The body of a response.
pub type Reply = Result<Response, RpcError>;

/// Encodes a [`Request`] or a [`Reply`].
pub fn encode<T: BorshSerialize>(message: &T) -> Vec<u8> {
    codec::encode(&(VERSION, message))
}

/// Marks an encoded request as a [backup](Trailer::is_backup).
pub fn as_backup(request: &[u8]) -> Vec<u8> {
    [request, &[Trailer::BACKUP]].concat()
}

/// Appends a proof of work to an encoded request.
pub fn with_proof(request: &[u8], proof: ProofOfWork) -> Vec<u8> {
    [request, &codec::encode(&proof)].concat()
}

/// Decodes a request, and drops what follows it.
pub fn decode_request(bytes: &[u8]) -> Result<Request, DecodeError> {
    decode_with_trailer(bytes).map(|(request, _)| request)
}

/// Decodes a request, and the proof of work after it if there is one.
pub fn decode_with_proof(bytes: &[u8]) -> Result<(Request, Option<ProofOfWork>), DecodeError> {
    decode_with_trailer(bytes).map(|(request, trailer)| (request, trailer.proof))
}

/// Decodes a request, and all that follows it.
pub fn decode_with_trailer(bytes: &[u8]) -> Result<(Request, Trailer), DecodeError> {
    decode_and_weigh(bytes).map(|(decoded, _)| decoded)
}

/// The same, with the bytes of memory that the request holds.
pub fn decode_and_weigh(bytes: &[u8]) -> Result<((Request, Trailer), usize), DecodeError> {
    decode(bytes, MAX_REQUEST_BYTES)
}

/// The longest reply that an encoded request can need. A caller stops reading there.
pub fn max_reply_bytes(request: &[u8]) -> usize {
    /// Twice what a relay forwards, which has room for the longest query's proof or a page of eras.
    const USUAL: usize = 4 << 20;
    /// A piece of the largest committees' measurements. Or the listings of 1,024 relays, or every prober's contact.
    const TABLE: usize = 48 << 20;
    if is_claims(request) {
        return USUAL;
    }
    match decode_request(request) {
        Ok(
            Request::Network | Request::Draw(..) | Request::Testify(_) | Request::ReturnCopies(_),
        ) => MAX_RESPONSE_BYTES,
        Ok(Request::Measurements(..) | Request::Locate(_) | Request::LocateProbers(_)) => TABLE,
        _ => USUAL,
    }
}

/// What follows a request, in this order. Either part may be missing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Trailer {
    /// Another validator was asked first, and has not answered yet. A busy validator leaves it time to.
    pub is_backup: bool,
    /// The work that was asked for.
    pub proof: Option<ProofOfWork>,
}

impl Trailer {
    const BACKUP: u8 = 1;
}

impl BorshDeserialize for Trailer {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let mut rest = Vec::new();
        reader.read_to_end(&mut rest)?;
        // A proof's length is even.
        let marked = rest.strip_prefix(&[Self::BACKUP]).filter(|proof| proof.len() % 2 == 0);
        let proof = Some(marked.unwrap_or(&rest)).filter(|proof| !proof.is_empty());
        Ok(Self { is_backup: marked.is_some(), proof: proof.map(borsh::from_slice).transpose()? })
    }
}

bounded_by_its_input!(Trailer, |_| 0);

/// The challenge, if an encoded reply is a demand for work. A long reply is not decoded.
pub fn challenge_in(reply: &[u8]) -> Option<Challenge> {
    match decode::<Reply>(reply, 2 * Challenge::BYTES) {
        Ok((Err(RpcError::WorkRequired(challenge)), _)) => Some(challenge),
        _ => None,
    }
}

/// Whether an encoded request submits claims, without decoding it.
pub fn is_claims(request: &[u8]) -> bool {
    // The places of `Request::Submit` and `Transaction::Claims` among their variants.
    request.starts_with(&[VERSION, 2, 0])
}

/// Decodes a reply.
pub fn decode_reply(bytes: &[u8]) -> Result<Reply, DecodeError> {
    decode(bytes, MAX_RESPONSE_BYTES).map(|(reply, _)| reply)
}

fn decode<T: BorshDeserializeBounded>(
    bytes: &[u8],
    limit: usize,
) -> Result<(T, usize), DecodeError> {
    match bytes.first() {
        Some(&version) if version != VERSION => Err(DecodeError::Version(version)),
        _ => codec::decode_and_weigh::<(u8, T)>(bytes, limit)
            .map(|((_, message), memory)| (message, memory)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_request_for_a_table_may_get_a_long_reply() {
        let limit = |request| max_reply_bytes(&as_backup(&encode(&request)));
        assert_eq!(limit(Request::Draw(Epoch(1), None)), MAX_RESPONSE_BYTES);
        assert!(limit(Request::Measurements(Epoch(1), 0)) < MAX_RESPONSE_BYTES / 2);
        assert!(limit(Request::Tip) <= 4 << 20);
    }

    #[test]
    fn the_longest_answer_to_a_query_fits_in_what_any_message_may_take() {
        let largest = [
            size_of::<Option<crate::swap::LockState>>(),
            size_of::<Option<crate::ChannelState>>(),
            size_of::<Option<crate::GivenAllowances>>(),
            size_of::<crate::AccountState>(),
            size_of::<crate::PurseState>(),
            size_of::<crate::Motion>(),
        ];
        for size in largest {
            assert!(Transaction::MAX_ITEMS * size + size_of::<Reply>() <= codec::most_memory(0));
        }
    }

    #[test]
    fn a_backups_mark_is_told_from_a_proof_that_begins_with_the_same_byte() {
        let plain = encode(&Request::Tip);
        let proof = ProofOfWork { challenge: Challenge { seed: 1, hashes: 1 }, nonce: 1 };
        for (is_backup, request) in [(false, plain.clone()), (true, as_backup(&plain))] {
            for (proof, bytes) in [(Some(proof), with_proof(&request, proof)), (None, request)] {
                let trailer = Trailer { is_backup, proof };
                assert_eq!(decode_with_trailer(&bytes), Ok((Request::Tip, trailer)));
            }
        }
        assert!(decode_request(&as_backup(&as_backup(&plain))).is_err());
        assert!(decode_request(&[&plain[..], &[2]].concat()).is_err());
    }
}
