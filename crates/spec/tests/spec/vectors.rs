//! Makes `docs/spec/vectors.json`, and fails if the file is any different.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::{env, fs};

use borsh::{BorshDeserialize, BorshSerialize};
use serde_json::{Value, json};
use tollgate_protocol::rpc::{self, Reply, Request, Response, RpcError};
use tollgate_protocol::*;
use tollgate_session::wire::{self, FromClient, FromRelay, Highest, Payment, Revoke};
use tollgate_session::{Ending, Rejection};
use tollgate_transport::link::{self, Join, Offer};
use tollgate_transport::padding::Padding;
use tollgate_transport::punch::{Acceptance, PunchAnswer, PunchRequest};
use tollgate_transport::tls::Recognition;
use tollgate_wallet::{Entrance, Gift, Invitation, InvitationEnd, Sponsorship};

use crate::examples::{BINDING, CHALLENGE, EPOCH, ERA, Examples};
use crate::repository;

#[test]
fn the_test_vectors_are_what_the_code_makes() {
    let examples = Examples::new();
    let vectors = json!({ "derived": derived(&examples), "encodings": encodings(&examples) });
    let made = format!("{vectors:#}\n");
    let path = repository().join("docs/spec/vectors.json");
    // Off by default, since the test could then never fail. Set it to write the vectors anew after
    // changing a format on purpose; it has no gain to measure. See journal/specification.md.
    if env::var_os("UPDATE_VECTORS").is_some() {
        fs::write(&path, &made).unwrap();
    }
    let stored = fs::read_to_string(&path).unwrap();
    assert!(
        made == stored,
        "A message has changed. If that is meant, run this test with UPDATE_VECTORS=1, and bring \
         docs/protocol.md and docs/wire.md into line. The first difference: {:#?}",
        made.lines().zip(stored.lines()).find(|(made, stored)| made != stored),
    );
}

/// The inputs and results of the specification's formulas.
fn derived(examples: &Examples) -> Value {
    let request = rpc::encode(&Request::Tip);
    let work = CHALLENGE.search(0..).unwrap();
    json!({
        "genesis": encoded(examples.authority.network().genesis()),
        "genesis_hash": examples.network(),
        "wallet_seed": encoded(&examples.wallet.seed()),
        "wallet_phrase": tollgate_wallet::phrase_of(&examples.wallet),
        "wallet_account": examples.wallet.id::<AccountId>().to_bech32m(),
        "note_era": ERA,
        "note_seed": encoded(&examples.note_key(0).seed()),
        "note_request": encoded(&examples.note_request(0)),
        "note_blind_signature": encoded(&examples.authority.mint(examples.note_request(0))),
        "purse_seed": encoded(&examples.purse().seed()),
        "opening": encoded(&examples.opening()),
        "opening_digest": examples.opening().digest(),
        "channel_id": examples.channel().public(),
        "channel_receipt": encoded(&examples.receipt()),
        "binding": encoded(&BINDING),
        "binding_join_ticket": Join::ticket(BINDING),
        "prefix": encoded(&examples.prefix()),
        "prefix_tag": examples.prefix().tag(),
        "first_era": encoded(&first_era(examples)),
        "inherited_summary": encoded(&inherited_summary(examples)),
        "gift_link": examples.gift().to_string(),
        "gift_account": examples.gift().account(),
        "invitation_link": Invitation { era: Some(first_era(examples).era.digest()), mirrors: examples.mirror_list().unverified().mirrors.clone(), ..examples.invitation() }.to_string(),
        "hello_bridge_secret": examples.contact().bridge_secret,
        "hello": hex::encode(proved_hello(examples)),
        "rpc_tip_request_with_least_nonce": hex::encode(rpc::with_proof(&request, work)),
        "rpc_busy_reply": hex::encode(rpc::encode(&Reply::Err(RpcError::Busy))),
        "frame_ping": hex::encode(wire::frame(&FromClient::Ping)),
        "frame_datagram_hello": hex::encode(wire::datagram(b"hello")),
    })
}

const GIFT_TERMS: GiftTerms =
    GiftTerms { amount: Amount(25), last_epoch: Some(EPOCH), is_stake: false };

/// The shortest hello in which a relay finds its proof.
fn proved_hello(examples: &Examples) -> Vec<u8> {
    let identity = examples.tls_identity();
    let record = |session_id: [u8; 32]| {
        let headers = [0x16, 3, 1, 0, 79, 1, 0, 0, 75, 3, 3];
        let one_suite_and_no_extensions = [0, 2, 0x13, 1, 1, 0, 0, 0];
        [&headers[..], &[10; 32], &[32], &session_id, &one_suite_and_no_extensions].concat()
    };
    let proof = Digest::of("tollgate/hello/1", &(identity.info.bridge_secret, record([0; 32])));
    assert!(matches!(identity.recognize(&record(proof.0)), Recognition::Proved(_)));
    record(proof.0)
}

/// Every type and every variant. Each signature and proof in them is valid.
fn encodings(examples: &Examples) -> Vec<Value> {
    let bond = Bond {
        role: Role::Prober,
        stake: Amount(3),
        earned: Amount(4),
        returns: Some(EPOCH),
        lent: Amount(2),
    };
    let account = AccountState {
        balance: Amount(1),
        next_nonce: 2,
        bonds: vec![bond],
        memo: Some(Memo([5; 64])),
    };
    let join = Join::new(Join::ticket(BINDING), 2, 1, link::Role::Spare);
    let host = || "example.org".to_owned();
    let entrance = Entrance {
        era: Some((EraNumber(1), first_era(examples).era.digest())),
        validators: vec![(examples.relay.id(), "v1.example.org:7001".into())],
        ..Entrance::new(examples.authority.network(), &[], &["seed.example.org:7001".into()])
    };
    let stake = Gift::from_secret([26; 16], Amount(27));
    let mut sponsorship =
        vector("Sponsorship", &Sponsorship { entrance, sponsor: examples.relay.id(), stake });
    // A gift keeps its secret out of its debug text.
    let spelt_out = format!("Gift {{ secret: {:?}, amount: {:?} }}", [26; 16], stake.amount());
    sponsorship["value"] =
        sponsorship["value"].as_str().unwrap().replace(&format!("{stake:?}"), &spelt_out).into();
    let targets = [
        wire::Target::Host { host: host(), port: 443 },
        wire::Target::Datagrams { host: host(), port: 53 },
        wire::Target::Relay(examples.contact()),
    ];
    let call =
        PunchRequest { relay: examples.relay.id(), port: 4, nonce: 5, proof: Digest([6; 32]) };
    let proof = Box::new(examples.channel_proof());
    let rows = [examples.payout()];
    let no_row =
        RowAnswer::new(&rows, &merkle::Tree::new(&rows), examples.summary(), RelayId([255; 32]));
    let highest = [Highest::AsOffered, Highest::Signed(examples.receipt()), Highest::Saved(proof)];
    [
        all_variants("Transaction", &transactions(examples)),
        all_variants("Request", &requests(examples)),
        all_variants("Response", &responses(examples)),
        all_variants("FromClient", &from_client(examples)),
        all_variants("FromRelay", &from_relay(examples)),
        all_variants("StreamRequest", &zeroed_variants::<wire::Request>()),
        targets.iter().map(|target| vector("Target", target)).collect(),
        all_variants("Denial", &zeroed_variants::<wire::Denial>()),
        all_variants("Highest", &highest),
        all_variants("Action", &zeroed_variants::<Action>()),
        all_variants("Motion", &zeroed_variants::<Motion>()),
        all_variants("Entry", &zeroed_variants::<Entry>()),
        all_variants("ProberAdmission", &zeroed_variants::<ProberAdmission>()),
        all_variants("Role", &zeroed_variants::<Role>()),
        all_variants("Query", &zeroed_variants::<Query>()),
        all_variants("Purchase", &zeroed_variants::<Purchase>()),
        all_variants("SwapAction", &zeroed_variants::<SwapAction>()),
        all_variants("SwapTx", &zeroed_variants::<SwapTx>()),
        all_variants("AllowanceAction", &zeroed_variants::<AllowanceAction>()),
        all_variants("AllowanceQuery", &zeroed_variants::<AllowanceQuery>()),
        all_variants("SwapQuery", &zeroed_variants::<SwapQuery>()),
        all_variants("LockStatus", &zeroed_variants::<LockStatus>()),
        all_variants("Keyset", &zeroed_variants::<Keyset>()),
        all_variants("TxResult", &zeroed_variants::<TxResult>()),
        all_variants("Refusal", &zeroed_variants::<Refusal>()),
        all_variants("ProbeStatus", &zeroed_variants::<ProbeStatus>()),
        all_variants("Reason", &zeroed_variants::<Reason>()),
        all_variants("RpcError", &zeroed_variants::<RpcError>()),
        all_variants("Rejection", &zeroed_variants::<Rejection>()),
        all_variants("FromSink", &from_sink(examples)),
        all_variants("SinkState", &zeroed_variants::<census::SinkState>()),
        all_variants("VoidCause", &zeroed_variants::<census::VoidCause>()),
        all_variants("Findings", &zeroed_variants::<census::Findings>()),
        all_variants("Ending", &zeroed_variants::<Ending>()),
        vec![
            vector("RowAnswer<Payout>", &no_row),
            vector(
                "PurseState",
                &PurseState { balance: Amount(1), escrow: Amount(2), channels: 3, memo: None },
            ),
            vector(
                "RelayRecord",
                &RelayRecord {
                    unsettled: EPOCH.next(),
                    unsettled_bytes: ByteCount(17),
                    totals: Some(RelayTotals::of(EPOCH, &rows[0])),
                    months: vec![MonthTotal {
                        start_ms: Timestamp(18),
                        signed_bytes: rows[0].signed_bytes,
                    }],
                },
            ),
            vector("Policy", &Policy::default()),
            vector("HostingList", &"203.0.113.0/24\n2001:db8::/32".parse::<HostingList>().unwrap()),
            vector("AccountState", &account),
            vector(
                "BatchState",
                &BatchState {
                    terms: GIFT_TERMS,
                    opened: Epoch(1),
                    closed: Some(EPOCH),
                    count: 9,
                    taken: vec![2, 1],
                },
            ),
            vector("LockState", &zeroed_variants::<LockState>()[1]),
            vector("ListedOffer", &zeroed_variants::<ListedOffer>()[1]),
            vector("Allowance", &zeroed_variants::<Allowance>()[1]),
            vector("GivenAllowances", &zeroed_variants::<GivenAllowances>()[1]),
            vector("AllowanceUse", &zeroed_variants::<AllowanceUse>()[1]),
            vector("SinkTicket", &sink_ticket(examples)),
            vector("CensusRecord", &census_record()),
            vector("Predecessor", &examples.predecessor()),
            vector("ProofOfWork", &CHALLENGE.search(0..).unwrap()),
            vector(
                "InvitationEnd",
                &InvitationEnd {
                    era: Some(Digest([1; 32])),
                    mirrors: examples.mirror_list().unverified().mirrors.clone(),
                },
            ),
            vector("Invitation", &Invitation { gift: None, ..examples.invitation() }),
            sponsorship,
            vector("Padding", &Padding::default()),
            vector("Join", &join),
            vector("StreamAnswer", &wire::Answer::Ok(Version::SECOND)),
            vector(
                "UdpOffer",
                &Offer {
                    first_id: [1; 8],
                    site_keys: vec![tollgate_transport::tls::SiteKey(vec![2; 4])],
                    secret: [3; 32],
                },
            ),
            vector("PunchRequest", &call),
            vector(
                "PunchAnswer",
                &PunchAnswer {
                    port: 4,
                    signature: examples
                        .relay
                        .sign(examples.authority.network().id(), &Acceptance(call, 4)),
                    sightings: vec![examples.sighting()],
                },
            ),
        ],
    ]
    .concat()
}

fn transactions(examples: &Examples) -> Vec<Transaction> {
    let channel = examples.channel().id();
    let claims = Claims { receipts: vec![examples.receipt()], close: vec![channel] };
    let appeal = census::CensusReport {
        epoch: EPOCH,
        findings: census::Findings::Appeals(vec![tally(examples)]),
    };
    let key = examples.gift().key();
    let consent = key.sign(examples.authority.network().id(), &Consent { to: examples.relay.id() });
    let batch = GiftBatch { terms: GIFT_TERMS, keys: vec![(key.public(), consent)] };
    let gifts = GiftTx { valid_through: EPOCH, serial: Digest([24; 32]), batch: Some(batch) };
    vec![
        Transaction::Claims(examples.sign(&examples.relay, claims)),
        examples.opening(),
        examples.withdrawal(),
        Transaction::Reports(examples.reports()),
        Transaction::Beacon(examples.draw().beacon),
        Transaction::Query { nonce: 11, query: Query::Channels(vec![channel]) },
        Transaction::Census(examples.sign(&examples.relay, appeal)),
        examples.reclaim(),
        Transaction::Gifts(examples.sign(&examples.relay, gifts)),
        Transaction::Swap(SwapTx::Unlock(LockId([1; 32]), Preimage([2; 32]))),
    ]
}

fn from_sink(examples: &Examples) -> Vec<census::FromSink> {
    use census::FromSink::*;
    let hello = census::SinkHello {
        ticket: examples.channel_proof(),
        first: tally(examples),
        expected: Rate(18),
    };
    vec![Hello(Box::new(hello)), Open([19; 32]), Tally(tally(examples).tally), Close]
}

fn sink_ticket(examples: &Examples) -> census::SinkTicket {
    let DrawProof { roster, beacon } = examples.draw();
    let randomness = beacon.signature().randomness();
    let arc = census::StakeArc::draw(&roster.probers, randomness)[0];
    census::SinkTicket {
        epoch: EPOCH,
        opens: Timestamp(20),
        randomness,
        prober: roster.probers[0].id,
        arc,
    }
}

fn census_record() -> census::CensusRecord {
    let void = census::VoidCensus { epoch: EPOCH, cause: census::VoidCause::Outage, run: 1 };
    census::CensusRecord {
        status: census::CensusStatus { in_force: Some(Epoch(3)), void: Some(void) },
        figure_bps: Some(Rate(21)),
        turnout: Some(census::Turnout { had_room_ppm: 900_000, full_ppm: 22 }),
        places_bps: vec![23; census::PLACES],
    }
}

fn tally(examples: &Examples) -> census::ProberTally {
    let key = SecretKey::from_seed([16; 32]);
    let tally = census::Tally { epoch: EPOCH, relay: examples.relay.id(), bytes: ByteCount(17) };
    census::ProberTally {
        key: examples.sign(&examples.prober, census::TallyKey { epoch: EPOCH, key: key.public() }),
        tally: examples.sign(&key, tally),
    }
}

fn requests(examples: &Examples) -> Vec<Request> {
    let relay = examples.relay.id();
    // A real ciphertext is random.
    let sealed = borsh::from_slice(&codec::encode(&(
        EraNumber(1),
        EPOCH,
        1u8,
        Some([13u8; 4]),
        vec![12u8; 4],
    )))
    .unwrap();
    vec![
        Request::Network,
        Request::Tip,
        Request::Submit(examples.withdrawal()),
        Request::Mint(ERA, vec![examples.note_request(0).blinded]),
        Request::Epoch(EPOCH),
        Request::Payout(EPOCH, relay),
        Request::Measurement(EPOCH, relay),
        Request::Payouts(EPOCH, 0),
        Request::Measurements(EPOCH, 0),
        Request::Draw(EPOCH, None),
        Request::IpPrefix,
        Request::Announce(examples.descriptor().into()),
        Request::Discover(examples.discover()),
        Request::Locate(
            examples.sign(&examples.prober, Locate { epoch: EPOCH, relays: vec![relay] }),
        ),
        Request::FindRendezvous(examples.sign(&examples.relay, FindRendezvous)),
        Request::GatewayKey,
        Request::Sealed(sealed),
        Request::Validators,
        Request::Sighting(relay),
        Request::ShowValidators(validator_list(examples)),
        Request::Inquire(Box::new(Inquiry { nonce: 15, pass: None })),
        Request::Holdings,
        Request::Head(Some(head(examples).into())),
        Request::Testify(examples.sign(&examples.relay, testimony(examples)).into()),
        Request::Eras(EraNumber(18)),
        Request::ShowEras(vec![restart(examples)]),
        Request::Clock,
        Request::Heartbeat(examples.descriptor().into()),
        Request::Withdraw(examples.withdrawal()),
        Request::Mirrors,
        Request::HasRelays,
        Request::AnnounceProber(prober_contact(examples).into()),
        Request::LocateProbers(examples.sign(&examples.prober, LocateProbers { epoch: EPOCH })),
        Request::ReturnEndedLog(None),
        Request::Prospects(RelayId([7; 32])),
        Request::ReportBlocking(examples.blocking_report()),
        Request::ReportUsage(examples.usage_report()),
        Request::CopyPart(Digest([17; 32])),
        Request::ReturnCopies(examples.sign(&examples.relay, returned_copies(examples)).into()),
    ]
}

/// Era 1, which took over the example's epoch alone.
fn first_era(examples: &Examples) -> EraProof {
    examples.authority.next_era(Boundary {
        height: 255,
        time: Timestamp(14),
        epoch: EPOCH.plus(2),
        unsettled: EPOCH.next(),
        epochs_root: Boundary::epochs_tree(&[examples.summary().unverified().root()]).root(),
        draw: Some(*examples.draw().beacon.unverified()),
    })
}

fn restart(examples: &Examples) -> EraProof {
    let lost = Some(Loss { height: 300, time: Timestamp(19), settled: Some(EPOCH.next()) });
    let restart = Some(Restart { handover: Digest([20; 32]), lost });
    let era = Era { restart, ..first_era(examples).era };
    let approvals = vec![era.approve(examples.network(), &examples.relay)];
    EraProof { era, certificate: None, approvals }
}

/// The example's epoch as it is shown in era 1.
fn inherited_summary(examples: &Examples) -> Certified<EpochSummary> {
    let tree = Boundary::epochs_tree(&[examples.summary().unverified().root()]);
    examples.summary().included_in(EraNumber(1), tree.path(0).unwrap())
}

fn head(examples: &Examples) -> Certified<Head> {
    examples.authority.certify(Head {
        ancestry: Ancestry::ORIGIN.after(Digest([16; 32])),
        time: Timestamp(14),
        settled: Some((EPOCH, examples.summary().unverified().root())),
        witnesses: vec![examples.relay.id()].try_into().unwrap(),
    })
}

fn returned_copies(examples: &Examples) -> tollgate_protocol::ReturnedCopies {
    let to = examples.endpoint().id;
    tollgate_protocol::ReturnedCopies {
        to,
        nonce: 15,
        offset: 16,
        bytes: vec![17; 4],
        is_last: true,
    }
}

fn testimony(examples: &Examples) -> Testimony {
    let head = head(examples);
    Testimony {
        to: examples.endpoint().id,
        nonce: 15,
        cosignature: Some(examples.sign(&examples.relay, head.unverified().ancestry)),
        remembered: Remembered { head: Some(head), checkpoint: None },
        copies: vec![vec![17; 4]],
    }
}

fn validator_list(examples: &Examples) -> Certified<ValidatorList> {
    let members = examples.authority.network().genesis().validators.clone();
    let endpoints = vec![examples.endpoint()];
    examples.authority.certify(ValidatorList { epoch: EPOCH, height: 255, members, endpoints })
}

fn responses(examples: &Examples) -> Vec<Response> {
    let authority = &examples.authority;
    let genesis = authority.network().genesis().clone();
    let endpoints = vec![examples.endpoint()];
    let gateway =
        Gateway::new(&authority.certify(GatewaySecret { from: GatewayKey::period(EPOCH) }));
    let payout = examples.row_proof(examples.payout());
    let listing = Listing { descriptor: examples.descriptor(), payout: Some(payout.clone()) };
    let attestation = Inquiry { nonce: 15, pass: None }.question().attest(
        authority.network().id(),
        &testing::Authority::validator_key(),
        EPOCH,
        [&listing.descriptor],
    );
    let attested = Attested {
        listings: vec![listing.clone()],
        attestations: vec![attestation],
        validators: validator_list(examples),
    };
    vec![
        Response::Network(Box::new(NetworkFile { genesis, endpoints })),
        Response::Tip(examples.channel_proof().checkpoint().clone()),
        Response::Proof(examples.channel_proof()),
        Response::Minted(vec![Some(authority.mint(examples.note_request(0))), None]),
        Response::Epoch(examples.summary()),
        Response::Payout(Box::new(RowAnswer::Row(payout))),
        Response::Measurement(Box::new(RowAnswer::Row(examples.row_proof(examples.measurement())))),
        Response::Payouts(examples.summary(), testing::piece(&[examples.payout()])),
        Response::Measurements(examples.summary(), testing::piece(&[examples.measurement()])),
        Response::Draw(examples.draw()),
        Response::IpPrefix(IpPrefix::of(examples.address()), examples.prefix()),
        Response::Announced,
        Response::Listings(vec![listing]),
        Response::GatewayKey(authority.certify(gateway.key())),
        Response::Sealed(vec![13; 4]),
        Response::Validators(Box::new(validator_list(examples)), Vec::new()),
        Response::Sighting(examples.sighting(), Timestamp(14)),
        Response::Shown,
        Response::Attested(Box::new(attested)),
        Response::Holdings(Holdings {
            end: Epoch(4),
            summaries: [0, 2, 3].map(Epoch).into_iter().collect(),
            rows: [Epoch(3)].into_iter().collect(),
        }),
        Response::Head(
            head(examples).into(),
            Some(authority.certify(Disowned { head: head(examples).unverified().clone() }).into()),
        ),
        Response::Nonce(15),
        Response::Extension(Box::new(Extension {
            head: head(examples),
            from: Ancestry::ORIGIN,
            blocks: vec![Digest([16; 32])],
            cosignatures: Vec::from_iter(testimony(examples).cosignature),
            copies: vec![(1, vec![17; 4])],
        })),
        Response::Behind(Some(1)),
        Response::DrawChanges(
            DrawChanges::between(&examples.draw().roster, &examples.draw()).into(),
        ),
        Response::Eras(vec![first_era(examples)]),
        Response::Clock(Timestamp(14)),
        Response::Withdrawn(
            examples.channel_proof(),
            vec![authority.mint(examples.note_request(0))],
        ),
        Response::Mirrors(examples.mirror_list()),
        Response::HasRelays(true),
        Response::Probers(vec![prober_contact(examples)]),
        Response::ComingParts(vec![Digest([17; 32])]),
        Response::Prospects(Prospects {
            entry: Entry::AnyRelay,
            is_approved: false,
            is_hosted: true,
            is_crowded: false,
        }),
        Response::CopyPart(vec![17; 4]),
    ]
}

fn prober_contact(examples: &Examples) -> Signed<ProberContact> {
    let contact = examples.descriptor().unverified().contact.clone();
    examples.sign(&examples.prober, ProberContact { epoch: EPOCH, contact })
}

fn from_client(examples: &Examples) -> Vec<FromClient> {
    let channel = examples.channel().id();
    let taken = vec![(3, ByteCount(1_234_567))];
    vec![
        FromClient::Attach(Box::new(examples.attach())),
        FromClient::Payment(Payment { receipts: vec![examples.receipt()], taken }),
        FromClient::Release(channel),
        FromClient::Ping,
        FromClient::Yield(channel),
        FromClient::Priority(
            examples.sign(&examples.prober, PriorityClaim { epoch: EPOCH, channel }),
        ),
    ]
}

fn from_relay(examples: &Examples) -> Vec<FromRelay> {
    let channel = examples.channel().id();
    vec![
        FromRelay::Attached(Ok(Highest::AsOffered)),
        FromRelay::Forwarded(ByteCount(14)),
        FromRelay::CreditBlocked(true),
        FromRelay::Draining,
        FromRelay::Pong,
        FromRelay::Ended(Ending::Idle),
        FromRelay::Revoke(Revoke { channel, superseded: true }),
        FromRelay::Returned(channel, Err(Rejection::Closed)),
        FromRelay::Overloaded(false),
        FromRelay::Delivered(examples.delivery()),
    ]
}

/// The vectors of an enum. It fails if the code has a variant that `values` lack.
fn all_variants<T: BorshSerialize + BorshDeserialize + Debug>(
    name: &str,
    values: &[T],
) -> Vec<Value> {
    let tags = |values: &[T]| -> BTreeSet<u8> {
        values.iter().map(|value| codec::encode(value)[0]).collect()
    };
    assert_eq!(tags(values), tags(&zeroed_variants()), "every variant of {name} needs a vector");
    values.iter().map(|value| vector(name, value)).collect()
}

/// Each variant of an enum, with zeros in its fields.
fn zeroed_variants<T: BorshDeserialize>() -> Vec<T> {
    let decode = |tag| T::deserialize(&mut &[&[tag][..], &[0; 2048]].concat()[..]).ok();
    (0..=u8::MAX).filter_map(decode).collect()
}

fn vector(name: &str, value: &(impl BorshSerialize + Debug)) -> Value {
    json!({ "type": name, "hex": encoded(value), "value": format!("{value:?}") })
}

fn encoded(value: &impl BorshSerialize) -> String {
    hex::encode(codec::encode(value))
}
