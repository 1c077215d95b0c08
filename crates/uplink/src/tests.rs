//! Uplinks whose routes lie, stall and fail, on virtual time.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::Instant;
use tollgate_protocol::rpc::{self, Request, Response, RpcError};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{
    Allocation, Attested, BlindSignature, BlindedNote, BridgeSecret, Certified, Challenge,
    Checkpoint, Contact, Denomination, Descriptor, Digest, Discover, Endpoint, Epoch, EraNumber,
    Gateway, GatewayKey, GatewaySecret, Inquiry, Listing, NoteRequest, Outcome, Params, Query,
    Refusal, SecretKey, Signed, Timestamp, Transaction, TxResult, ValidatorList, Version,
};

use crate::{CallError, Direct, GatewayKeys, Route, Uplink};

#[derive(Clone, Copy)]
enum Validator {
    Honest,
    Refusing,
    Down,
    Busy,
    /// Says that there is no such thing.
    Denying,
    /// Down until then, and then honest.
    Back(Instant),
    Silent,
    /// Holds the same keys, but signs for another network.
    Foreign,
    /// Answers with a genuine proof of something else, and withholds or misprices notes.
    Evasive,
    /// Honest, but for the size of the first note that it signs.
    Mispricing,
    /// Honest, but says that the first note was never paid for.
    Withholding,
    /// Asks for so many hashes, and is honest to whoever brings them. At zero it never has enough.
    Demanding(u64),
}

#[async_trait]
impl Route for Validator {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let authority = match self {
            Self::Down => return Err(RpcError::Unreachable),
            Self::Busy => return Err(RpcError::Busy),
            Self::Back(at) if Instant::now() < *at => return Err(RpcError::Unreachable),
            Self::Denying => return Ok(rpc::encode(&rpc::Reply::Err(RpcError::NotFound)).into()),
            Self::Silent => std::future::pending().await,
            Self::Foreign => Authority::new(Params::for_epoch_ms(1_000), Vec::<Allocation>::new()),
            _ => Authority::default(),
        };
        let (request, proof) = rpc::decode_with_proof(&request).unwrap();
        if let Self::Demanding(hashes) = *self
            && !proof.is_some_and(|proof| proof.is_valid() && hashes > 0)
        {
            let demand = RpcError::WorkRequired(Challenge { seed: 1, hashes });
            return Ok(rpc::encode(&rpc::Reply::Err(demand)).into());
        }
        let answer = |request| std::future::ready(Ok(self.answer(&authority, request)));
        Ok(rpc::encode(&authority.gateway(Epoch(0), request, answer).await).into())
    }
}

impl Validator {
    fn answer(&self, authority: &Authority, request: Request) -> Response {
        match request {
            Request::Submit(transaction) => {
                let asked = match &transaction {
                    Transaction::Query { query: Query::Issued(notes), .. } => notes.len(),
                    _ => 0,
                };
                let (transaction, result) = match self {
                    Self::Evasive => (Digest::ZERO, TxResult::Refused(Refusal::Malformed)),
                    Self::Refusing => (transaction.digest(), TxResult::Refused(Refusal::Oversized)),
                    _ => (transaction.digest(), TxResult::Notes(vec![true; asked])),
                };
                Response::Proof(
                    authority.prove(Outcome { transaction, result }, checkpoint(1, 5_000)),
                )
            }
            Request::Mint(_, notes) => {
                let sizes: Vec<_> = Denomination::all().collect();
                let mint =
                    |blinded| authority.mint(NoteRequest { denomination: sizes[0], blinded });
                let mut signed: Vec<_> = notes.into_iter().map(mint).map(Some).collect();
                if let Self::Evasive | Self::Mispricing = self {
                    signed[0] = signed[0]
                        .map(|signature| BlindSignature { denomination: sizes[1], ..signature });
                }
                match self {
                    Self::Evasive => signed.truncate(signed.len() - 1),
                    Self::Withholding => signed[0] = None,
                    _ => {}
                }
                Response::Minted(signed)
            }
            other => panic!("{other:?}"),
        }
    }
}

/// Forwards as a relay does, and hands out this key.
struct Relay(Uplink, Certified<GatewayKey>);

#[async_trait]
impl Route for Relay {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let reply = match rpc::decode_request(&request).unwrap() {
            Request::GatewayKey => Ok(Response::GatewayKey(self.1.clone())),
            Request::Tip => Ok(Response::Tip(Authority::default().certify(checkpoint(1, 5_000)))),
            Request::Sealed(sealed) => self.0.forward(sealed).await.or(Err(RpcError::Unreachable)),
            readable => panic!("the relay was sent {readable:?}"),
        };
        Ok(rpc::encode(&reply).into())
    }
}

fn gateway_key(from: u64) -> Certified<GatewayKey> {
    Authority::default().certify(gateway(from).key())
}

fn behind(relay: Relay, keys: &GatewayKeys) -> Uplink {
    Uplink::new(relay.0.network().clone(), vec![Arc::new(keys.through(relay))])
}

#[tokio::test(start_paused = true)]
async fn liars_behind_a_relay_that_cannot_see_their_lies_do_not_block_a_user() {
    use Validator::*;
    for _ in 0..20 {
        let relay = Relay(uplink(&[Evasive, Evasive, Down, Honest]), gateway_key(0));
        let keys = GatewayKeys::new(relay.0.network().clone());
        assert_eq!(read(&behind(relay, &keys)).await, Ok(TxResult::Notes(Vec::new())));
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_sealed_to_a_key_that_is_not_certified_or_is_known_to_be_old() {
    let validators = uplink(&[Validator::Honest]);
    let keys = GatewayKeys::new(validators.network().clone());
    let [old, new] = [0, GatewayKey::EPOCHS].map(gateway_key);
    let forged = Certified::new(new.unverified().clone(), old.signature());
    let refused = read(&behind(Relay(validators, forged), &keys)).await;
    assert_eq!(refused, Err(RpcError::Unreachable.into()));

    struct Stale(Certified<GatewayKey>);
    #[async_trait]
    impl Route for Stale {
        async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
            let Ok(Request::Sealed(sealed)) = rpc::decode_request(&request) else {
                return Ok(
                    rpc::encode(&rpc::Reply::Ok(Response::GatewayKey(self.0.clone()))).into()
                );
            };
            assert_eq!(sealed.key, Epoch(GatewayKey::EPOCHS));
            Err(RpcError::StaleKey)
        }
    }
    keys.learn(&new);
    keys.observe_checkpoint(&checkpoint(1, tollgate_platform::clock::now().0));
    let reply = keys.through(Stale(old)).exchange(rpc::encode(&Request::Tip).into()).await;
    assert_eq!(reply, Err(RpcError::StaleKey));
}

/// A relay run by so many of the four validators of epoch 0, which has that epoch's key and replays its last
/// checkpoint. When their own signatures run out, they put an inquiry to the other two, who sit in epoch 99.
struct FormerValidators {
    count: u8,
    checkpoint_ms: u64,
    read: Arc<parking_lot::Mutex<Vec<Request>>>,
}

#[async_trait]
impl Route for FormerValidators {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let authority = Authority::default();
        let reply = match rpc::decode_request(&request).unwrap() {
            Request::Tip => Ok(Response::Tip(authority.certify(checkpoint(1, self.checkpoint_ms)))),
            Request::Sealed(sealed) => {
                let member = sealed.skip % 4;
                let epoch = if member < self.count { 0 } else { 99 };
                let read = |request: Request, _, _| {
                    self.read.lock().push(request.clone());
                    std::future::ready(match request {
                        Request::Inquire(inquiry) => Ok(attest(&inquiry, &[member], epoch, &[])),
                        _ => Err(RpcError::Busy),
                    })
                };
                gateway(0).answer(&sealed, read).await
            }
            _ => Ok(Response::GatewayKey(gateway_key(0))),
        };
        Ok(rpc::encode(&reply).into())
    }
}

fn gateway(from: u64) -> Gateway {
    Gateway::new(&Authority::default().certify(GatewaySecret { from: Epoch(from) }))
}

fn numbered_key(number: u8) -> SecretKey {
    SecretKey::from_seed([number; 32])
}

/// An answer that some of four members have signed, with the relays of these numbers and the list of its epoch.
fn attest(inquiry: &Inquiry, signers: &[u8], epoch: u64, relays: &[u8]) -> Response {
    let authority = Authority::default();
    let id = authority.network().id();
    let listing = |&number: &u8| {
        let key = numbered_key(number);
        let contact = Contact {
            relay: key.id(),
            address: ([192, 0, 2, number], 443).into(),
            pin: Digest::ZERO,
            bridge_secret: BridgeSecret([0; 16]),
            disguise: Default::default(),
            via: None,
        };
        let descriptor = Descriptor { contact, exit: None, prefix: None, serial: 1 };
        Listing { descriptor: Signed::new(id, &key, descriptor), payout: None }
    };
    let epoch = Epoch(epoch);
    let members = (0..4).map(|member| numbered_key(member).id()).collect();
    let validators = authority.certify(ValidatorList { epoch, members, ..Default::default() });
    let listings: Vec<_> = relays.iter().map(listing).collect();
    let sign = |&member: &u8| {
        let dealt = listings.iter().map(|listing| &listing.descriptor);
        inquiry.question().attest(id, &numbered_key(member), epoch, dealt)
    };
    let attestations = signers.iter().map(sign).collect();
    Response::Attested(Attested { listings, attestations, validators }.into())
}

/// An answer in the ledger's epoch 60, after `change`.
fn altered(inquiry: &Inquiry, change: impl FnOnce(&mut Attested)) -> Response {
    let Response::Attested(mut answer) = attest(inquiry, &[0, 1], 60, &[20, 21, 22, 23]) else {
        unreachable!()
    };
    change(&mut answer);
    Response::Attested(answer)
}

fn pass() -> Signed<Discover> {
    let authority = Authority::default();
    let outcome = Outcome { transaction: Digest::ZERO, result: TxResult::Notes(Vec::new()) };
    let pass = authority.prove(outcome, checkpoint(1, 5_000));
    Signed::new(authority.network().id(), &SecretKey::generate(), Discover { pass })
}

async fn read_by_former_validators(
    count: u8,
    checkpoint_ms: u64,
    request: &Request,
) -> Vec<Request> {
    let read = Arc::default();
    let keys = GatewayKeys::new(Authority::default().network().clone());
    let route = keys.through(FormerValidators { count, checkpoint_ms, read: Arc::clone(&read) });
    let reply = route.exchange(rpc::encode(request).into()).await;
    assert!(count > 1 || reply.is_err(), "one former validator was believed");
    read.lock().clone()
}

async fn assert_only_an_empty_query_is_read(checkpoint_ms: u64) {
    let account = SecretKey::generate().id();
    let request = Request::Submit(Transaction::query(Query::Accounts(vec![account])));
    let read = read_by_former_validators(1, checkpoint_ms, &request).await;
    let [Request::Submit(Transaction::Query { query, .. })] = &read[..] else { panic!("{read:?}") };
    assert_eq!(*query, Query::Notes(Vec::new()), "it read the request");
}

#[tokio::test(start_paused = true)]
async fn a_former_validator_that_replays_an_old_checkpoint_reads_only_an_empty_query() {
    assert_only_an_empty_query_is_read(5_000).await;
}

/// Open: journal/bugs/bug-k16-old-keys-and-lists.md. The device's clock shows the time of the old checkpoint.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it read the request")]
async fn a_former_validator_reads_no_request_of_a_client_whose_clock_is_behind() {
    assert_only_an_empty_query_is_read(tollgate_platform::clock::now().0).await;
}

async fn assert_no_pass_is_read(former_validators: u8) {
    let read =
        read_by_former_validators(former_validators, 5_000, &Request::Discover(pass())).await;
    let is_empty = |request: &Request| matches!(request, Request::Inquire(it) if it.pass.is_none());
    assert!(read.iter().all(is_empty), "it read the pass");
}

#[tokio::test(start_paused = true)]
async fn a_former_validator_that_replays_an_old_checkpoint_reads_no_pass() {
    assert_no_pass_is_read(1).await;
}

/// Open: journal/bugs/bug-k16-old-keys-and-lists.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it read the pass")]
async fn half_of_a_past_committee_that_replays_an_old_checkpoint_reads_no_pass() {
    assert_no_pass_is_read(2).await;
}

/// A relay in epoch 60, behind which an inquiry gets this answer at each `skip`.
struct Choosing(Vec<fn(&Inquiry) -> Response>);

#[async_trait]
impl Route for Choosing {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let Ok(Request::Sealed(sealed)) = rpc::decode_request(&request) else { unreachable!() };
        let answer = self.0.get(usize::from(sealed.skip)).ok_or(RpcError::Unreachable)?;
        let open = |request, _, _| {
            let Request::Inquire(inquiry) = request else { panic!("{request:?}") };
            std::future::ready(Ok(answer(&inquiry)))
        };
        Ok(rpc::encode(&gateway(60).answer(&sealed, open).await).into())
    }
}

/// The relays that a user is dealt.
async fn relays_shown(answers: &[fn(&Inquiry) -> Response]) -> Vec<u8> {
    let keys = GatewayKeys::new(Authority::default().network().clone());
    keys.learn(&gateway_key(60));
    keys.observe_checkpoint(&checkpoint(1, tollgate_platform::clock::now().0));
    let route = Arc::new(keys.through(Choosing(answers.to_vec())));
    let uplink = Uplink::new(Authority::default().network().clone(), vec![route]);
    let listings = uplink.deal(pass()).await.unwrap_or_default();
    let number = |listing: &Listing| match listing.descriptor.unverified().contact.address {
        std::net::SocketAddr::V4(address) => address.ip().octets()[3],
        other => panic!("{other}"),
    };
    listings.iter().map(number).collect()
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_forwards_to_a_liar_cannot_choose_its_users_other_relays() {
    let lies: [fn(&Inquiry) -> Response; 9] = [
        |inquiry| attest(inquiry, &[0], 60, &[10, 11]),
        |inquiry| attest(inquiry, &[0, 0], 60, &[10, 11]),
        |inquiry| attest(inquiry, &[0, 7], 60, &[10, 11]),
        |inquiry| attest(&Inquiry { nonce: 0, ..inquiry.clone() }, &[0, 1], 60, &[11]),
        |inquiry| attest(&Inquiry { pass: Some(pass()), ..*inquiry }, &[0, 1], 60, &[11]),
        |inquiry| attest(&Inquiry { pass: None, ..*inquiry }, &[0, 1], 60, &[]),
        |inquiry| altered(inquiry, |answer| answer.listings.truncate(1)),
        |inquiry| {
            let Response::Attested(friend) = attest(inquiry, &[], 60, &[10]) else { panic!() };
            altered(inquiry, |answer| answer.listings.extend(friend.listings))
        },
        |inquiry| {
            altered(inquiry, |answer| {
                let mut descriptor = answer.listings.pop().unwrap().descriptor.unverified().clone();
                descriptor.contact.address.set_port(1);
                let id = Authority::default().network().id();
                let descriptor = Signed::new(id, &numbered_key(23), descriptor);
                answer.listings.push(Listing { descriptor, payout: None });
            })
        },
    ];
    let honest = |inquiry: &_| altered(inquiry, |_| {});
    for lie in lies {
        assert_eq!(relays_shown(&[lie]).await, [0u8; 0]);
        assert_eq!(relays_shown(&[lie, honest]).await, [20, 21, 22, 23]);
    }
}

#[tokio::test(start_paused = true)]
async fn the_answers_of_an_old_lists_members_crowd_out_no_honest_one() {
    let answers: [fn(&Inquiry) -> Response; 2] = [
        |inquiry| attest(inquiry, &[2, 3], 0, &[30, 31, 32, 33]),
        |inquiry| attest(inquiry, &[0, 1], 60, &[20, 21, 22, 23]),
    ];
    assert_eq!(relays_shown(&answers[..1]).await, [0u8; 0]);
    assert_eq!(relays_shown(&answers).await, [20, 21, 22, 23]);
}

#[tokio::test(start_paused = true)]
async fn a_relay_cannot_pass_off_a_refusal_as_a_validators() {
    struct Refusing;
    #[async_trait]
    impl Route for Refusing {
        async fn exchange(&self, _: Bytes) -> Result<Bytes, RpcError> {
            let refusal = rpc::Reply::Err(RpcError::NotAdmitted(Refusal::Malformed));
            Ok(rpc::encode(&refusal).into())
        }
    }
    let keys = GatewayKeys::new(Authority::default().network().clone());
    keys.learn(&gateway_key(0));
    keys.observe_checkpoint(&checkpoint(1, tollgate_platform::clock::now().0));
    let reply = keys.through(Refusing).exchange(rpc::encode(&Request::Tip).into()).await;
    assert_eq!(reply, Err(RpcError::Unreachable));
}

fn checkpoint(height: u64, time_ms: u64) -> Checkpoint {
    Checkpoint {
        height,
        time: Timestamp(time_ms),
        epoch: Epoch(0),
        epoch_ends: Timestamp(60_000),
        settled: None,
        outcomes: Digest::ZERO,
        version: Version::SECOND,
        upgrade_at: None,
    }
}

fn uplink(validators: &[Validator]) -> Uplink {
    let routes = validators.iter().map(|&validator| Arc::new(validator) as _).collect();
    Uplink::new(Authority::default().network().clone(), routes)
}

async fn read(uplink: &Uplink) -> Result<TxResult, CallError> {
    Ok(uplink.submit(Transaction::query(Query::Notes(Vec::new()))).await?.result)
}

#[tokio::test(start_paused = true)]
async fn one_honest_route_is_enough_and_is_asked_first_next_time() {
    use Validator::*;
    for _ in 0..20 {
        let uplink = uplink(&[Silent, Foreign, Down, Evasive, Honest]);
        let start = Instant::now();
        assert_eq!(read(&uplink).await, Ok(TxResult::Notes(Vec::new())));
        let first = start.elapsed();
        assert!(first < Duration::from_secs(2));
        read(&uplink).await.unwrap();
        assert_eq!(start.elapsed(), first);
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_route_does_not_hide_that_another_has_come_back() {
    use Validator::*;
    let back = Instant::now() + Duration::from_secs(7);
    assert_eq!(read(&uplink(&[Silent, Down, Back(back)])).await, Ok(TxResult::Notes(Vec::new())));
    assert!(back.elapsed() <= Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn a_silent_route_does_not_hold_up_a_denial_by_all_the_rest() {
    use Validator::*;
    for _ in 0..20 {
        let start = Instant::now();
        let denied = read(&uplink(&[Silent, Denying, Denying, Denying])).await;
        assert_eq!(denied, Err(RpcError::NotFound.into()));
        assert!(start.elapsed() <= Duration::from_secs(3));
        assert!(read(&uplink(&[Denying, Denying, Denying, Honest])).await.is_ok());
    }
}

/// Always answers with this error.
struct Failing(RpcError);

#[async_trait]
impl Route for Failing {
    async fn exchange(&self, _: Bytes) -> Result<Bytes, RpcError> {
        Ok(rpc::encode(&rpc::Reply::Err(self.0.clone())).into())
    }
}

#[tokio::test(start_paused = true)]
async fn one_validator_that_answers_last_does_not_hide_that_the_rest_have_no_such_row() {
    use RpcError::{Busy, CatchingUp, NotFound, NotYet, Pruned};
    let failure = async |errors: [RpcError; 4]| {
        let uplink = uplink(&[]);
        uplink.set_ranked_routes(errors.map(|error| Arc::new(Failing(error)) as _).into());
        uplink.payout(Epoch(0), SecretKey::generate().id()).await.unwrap_err()
    };
    for last in [CatchingUp, NotYet, Busy, Pruned, RpcError::Malformed(String::new())] {
        assert_eq!(failure([NotFound, NotFound, NotFound, last]).await, NotFound.into());
    }
    assert_eq!(failure([Pruned, Pruned, Pruned, CatchingUp]).await, Pruned.into());
    assert_eq!(failure([Pruned, NotFound, Pruned, CatchingUp]).await, Pruned.into());
    // Fewer than a quorum decide nothing.
    assert_eq!(failure([NotFound, NotFound, CatchingUp, CatchingUp]).await, CatchingUp.into());
    assert_eq!(failure([CatchingUp, CatchingUp, CatchingUp, Pruned]).await, CatchingUp.into());
}

/// Counts how often it is asked.
struct Counted(Validator, Arc<AtomicUsize>);

#[async_trait]
impl Route for Counted {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        self.1.fetch_add(1, Relaxed);
        self.0.exchange(request).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_route_does_not_hasten_the_next_hedge_while_another_may_answer() {
    use Validator::*;
    let asked = Arc::new(AtomicUsize::new(0));
    let route = |validator| Arc::new(Counted(validator, asked.clone())) as _;
    let uplink = uplink(&[]);
    uplink.set_ranked_routes([Busy, Silent, Busy, Busy, Busy, Honest].map(route).into());
    assert!(tokio::time::timeout(Duration::from_secs(2), read(&uplink)).await.is_err());
    assert_eq!(asked.load(Relaxed), 3);
    assert!(read(&uplink).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn those_who_used_a_failed_validator_do_not_all_turn_to_the_same_one() {
    use Validator::*;
    let counts = [(); 4].map(|()| Arc::new(AtomicUsize::new(0)));
    for _ in 0..600 {
        let routes = [Down, Refusing, Refusing, Refusing].into_iter().zip(counts.clone());
        let routes = routes.map(|(validator, count)| Arc::new(Counted(validator, count)) as _);
        let uplink = Uplink::new(Authority::default().network().clone(), routes.collect());
        uplink.ask(&Request::Submit(Transaction::query(Query::Notes(Vec::new()))), Some).await.ok();
    }
    // Each is due 200, where the one after the failed validator would get 300.
    assert!(counts.iter().all(|count| count.load(Relaxed) < 260), "{counts:?}");
}

#[tokio::test]
async fn a_validator_that_turns_callers_away_is_dialled_ever_less_often() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let api = listener.local_addr().unwrap().to_string();
    let dials = Arc::new(AtomicUsize::new(0));
    let counted = dials.clone();
    tokio::spawn(async move {
        while listener.accept().await.is_ok() {
            counted.fetch_add(1, Relaxed);
        }
    });
    let validator = Endpoint { id: SecretKey::generate().id(), peers: String::new(), api };
    let route = Direct::new(Authority::default().network().id(), &validator, None);
    let began = Instant::now();
    for _ in 0..100 {
        assert!(route.exchange(Bytes::new()).await.is_err());
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    // The first is tried again at once, and then pauses of at least a quarter of a second double.
    let allowed = 2 + (1.0 + 4.0 * began.elapsed().as_secs_f64()).log2().ceil() as usize;
    assert!((3..=allowed).contains(&dials.load(Relaxed)), "{dials:?}");
}

#[tokio::test(start_paused = true)]
async fn only_a_certified_refusal_counts_as_one() {
    use Validator::*;
    assert_eq!(read(&uplink(&[Refusing])).await, Err(Refusal::Oversized.into()));
    assert_eq!(read(&uplink(&[Evasive, Foreign, Down])).await, Err(CallError::Forged));
    assert_eq!(read(&uplink(&[Silent, Down])).await, Err(RpcError::Unreachable.into()));
    assert_eq!(read(&uplink(&[])).await, Err(RpcError::Unreachable.into()));
}

#[tokio::test(start_paused = true)]
async fn a_liar_can_neither_hide_notes_nor_misprice_them() {
    use Validator::*;
    let blinded_notes = [(); 3].map(|()| BlindedNote::new(&SecretKey::generate(), EraNumber(0)));
    for liar in [Evasive, Mispricing, Withholding] {
        assert_eq!(uplink(&[liar]).notes(&blinded_notes).await, Err(CallError::Forged));

        let notes = uplink(&[liar, Honest]).notes(&blinded_notes).await.unwrap();
        let found = uplink(&[liar, Silent, Honest]).notes(&blinded_notes).await.unwrap();
        assert_eq!(found, notes);
    }
}

#[tokio::test(start_paused = true)]
async fn asking_several_reaches_an_honest_validator_even_through_one_relay() {
    use Validator::*;
    let blinded_note = BlindedNote::new(&SecretKey::generate(), EraNumber(0));
    let point = blinded_note.blind(Authority::default().network().id());
    let request = Request::Mint(EraNumber(0), vec![point]);
    let is_whole = |response: &Response| matches!(response, Response::Minted(it) if it.len() == 1);
    for validators in [[Evasive, Honest, Honest, Honest], [Down, Evasive, Honest, Silent]] {
        let direct = uplink(&[]);
        direct.set_ranked_routes(validators.map(|validator| Arc::new(validator) as _).into());
        let keys = GatewayKeys::new(direct.network().clone());
        let relayed = behind(Relay(direct.clone(), gateway_key(0)), &keys);
        for uplink in [direct, relayed] {
            assert!(uplink.ask_several(&request).await.unwrap().iter().any(is_whole));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_or_old_checkpoint_does_not_turn_the_clock_back() {
    let uplink = uplink(&[]);
    uplink.observe(checkpoint(5, 10_000));
    tokio::time::advance(Duration::from_secs(3)).await;
    uplink.observe(checkpoint(6, 11_000));
    uplink.observe(checkpoint(2, 4_000));
    assert_eq!(uplink.now(), Some(Timestamp(13_000)));
    assert_eq!(uplink.latest(), Some(checkpoint(6, 11_000)));
}

/// A ledger that makes a block every second from `began` on, the first at 10 s by its own time.
struct Ticking {
    began: Instant,
    /// How long its answers take to come.
    lag: Duration,
    reads: AtomicUsize,
}

#[async_trait]
impl Route for Ticking {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let authority = Authority::default();
        let tip = |age: Duration| {
            let second = 10 + self.began.elapsed().saturating_sub(age).as_secs();
            checkpoint(second, 1_000 * second)
        };
        let response = match rpc::decode_request(&request).unwrap() {
            Request::Submit(read) => {
                self.reads.fetch_add(1, Relaxed);
                let outcome =
                    Outcome { transaction: read.digest(), result: TxResult::Notes(Vec::new()) };
                let proof = authority.prove(outcome, tip(Duration::ZERO));
                tokio::time::sleep(self.lag).await;
                Response::Proof(proof)
            }
            _ => Response::Tip(authority.certify(tip(self.lag))),
        };
        Ok(rpc::encode(&rpc::Reply::Ok(response)).into())
    }
}

/// An uplink that saw the ledger at 9 s, and a ledger that goes on from there after a halt that it does not count.
async fn after_a_halt(halt_s: u64, lag_s: u64) -> (Uplink, Arc<Ticking>) {
    let uplink = uplink(&[]);
    uplink.observe(checkpoint(9, 9_000));
    tokio::time::advance(Duration::from_secs(1 + halt_s)).await;
    let lag = Duration::from_secs(lag_s);
    let ledger = Arc::new(Ticking { began: Instant::now(), lag, reads: AtomicUsize::new(0) });
    uplink.set_routes(vec![ledger.clone()]);
    (uplink, ledger)
}

#[tokio::test(start_paused = true)]
async fn the_clock_goes_back_to_a_ledger_that_did_not_count_a_halt() {
    let (reader, _) = after_a_halt(100, 0).await;
    read(&reader).await.unwrap();
    assert_eq!(reader.now(), Some(Timestamp(10_000)));

    let (poller, _) = after_a_halt(100, 0).await;
    poller.tip().await.unwrap();
    assert_eq!(poller.now(), Some(Timestamp(10_000)));
}

#[tokio::test(start_paused = true)]
async fn a_slow_ledger_does_not_turn_the_clock_back_and_is_seldom_read_for_its_time() {
    let (uplink, ledger) = after_a_halt(0, 8).await;
    read(&uplink).await.unwrap();
    let before = uplink.now().unwrap();
    assert!(before > Timestamp(17_900), "{before:?}");
    for _ in 0..50 {
        tokio::time::sleep(Duration::from_secs(1)).await;
        uplink.tip().await.unwrap();
    }
    assert!(uplink.now().unwrap() > before.plus_ms(49_900));
    let allowed = 2 + 60_000 / uplink.network().params().epoch_ms;
    assert!(ledger.reads.load(Relaxed) as u64 <= allowed);
}

#[tokio::test(start_paused = true)]
async fn an_oscillator_that_gains_does_not_put_the_clock_ahead_of_the_ledgers() {
    let uplink = uplink(&[]);
    for second in 0..600 {
        uplink.observe(checkpoint(second, 1_000 * second));
        let now = uplink.now().unwrap();
        assert!(now <= Timestamp(1_000 * second + 1), "{now:?} after {second} s");
        tokio::time::advance(Duration::from_micros(1_000_100)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn work_is_done_when_it_is_asked_for_but_not_without_end() {
    use Validator::*;
    assert!(read(&uplink(&[Demanding(50_000)])).await.is_ok());
    for greedy in [Demanding(u64::MAX), Demanding(0)] {
        let refused = read(&uplink(&[greedy])).await;
        assert!(matches!(refused, Err(CallError::Unanswered(RpcError::WorkRequired(_)))));
        assert!(read(&uplink(&[greedy, greedy, Honest])).await.is_ok());
    }
}

/// A validator with a table of payouts. A liar alters a row of one piece, and another is busy at first.
struct Tabled {
    rows: Vec<tollgate_protocol::Payout>,
    false_piece: Option<u32>,
    asked: AtomicUsize,
}

#[async_trait]
impl Route for Tabled {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        use tollgate_protocol::{EpochSummary, Piece, Row};
        let Ok(Request::Payouts(epoch, number)) = rpc::decode_request(&request) else { panic!() };
        if (1..4).contains(&self.asked.fetch_add(1, Relaxed)) {
            return Err(RpcError::Busy);
        }
        let tree = Row::tree(&self.rows, Version::SECOND);
        let blank: EpochSummary = borsh::BorshDeserialize::deserialize(&mut &[0; 256][..]).unwrap();
        let summary =
            EpochSummary { epoch, payouts: tree.root(), version: Version::SECOND, ..blank };
        let mut piece = Piece::of(&self.rows, &tree, number).unwrap();
        piece.rows[0].amount.0 += u64::from(self.false_piece == Some(number));
        let response = Response::Payouts(Authority::default().certify(summary), piece);
        Ok(rpc::encode(&rpc::Reply::Ok(response)).into())
    }
}

#[tokio::test(start_paused = true)]
async fn a_table_is_put_together_from_whoever_has_each_true_piece() {
    use tollgate_protocol::{ByteCount, PIECE_ROWS, RelayId, testing};
    let row = |number| testing::payout(RelayId(Digest::of("", &number).0), None, ByteCount(7));
    let rows = Vec::from_iter((0..2 * PIECE_ROWS + 1).map(row));
    let fetch = async |liars: &[u32]| {
        let route = |&piece| {
            Arc::new(Tabled { rows: rows.clone(), false_piece: Some(piece), asked: 0.into() }) as _
        };
        let network = Authority::default().network().clone();
        Uplink::new(network, liars.iter().map(route).collect()).payouts(Epoch(3)).await
    };
    assert_eq!(fetch(&[1, 2]).await.unwrap().0, rows);
    assert_eq!(fetch(&[2]).await, Err(CallError::Forged));
}

/// An honest validator that takes this long, and counts what it is asked.
struct Slow(u8, Duration, AtomicUsize);

impl Slow {
    fn committee(delays: impl IntoIterator<Item = Duration>) -> (Uplink, Vec<Arc<Self>>) {
        let all =
            Vec::from_iter((0..).zip(delays).map(|(id, it)| Arc::new(Self(id, it, 0.into()))));
        let uplink = Uplink::new(Authority::default().network().clone(), Vec::new());
        uplink.set_ranked_routes(all.iter().map(|it| it.clone() as _).collect());
        (uplink, all)
    }
}

#[async_trait]
impl Route for Slow {
    async fn exchange(&self, _: Bytes) -> Result<Bytes, RpcError> {
        self.2.fetch_add(1, Relaxed);
        tokio::time::sleep(self.1).await;
        Ok(rpc::encode(&rpc::Reply::Ok(Response::Sealed(vec![self.0]))).into())
    }

    fn validator(&self) -> Option<tollgate_protocol::ValidatorId> {
        Some(tollgate_protocol::ValidatorId([self.0; 32]))
    }
}

fn first_gateway() -> Gateway {
    Gateway::new(&Authority::default().certify(GatewaySecret { from: Epoch(0) }))
}

#[tokio::test(start_paused = true)]
async fn a_relay_sends_few_copies_while_all_validators_are_slow_and_still_leaves_one_that_alone_is()
{
    const SLOW: Duration = Duration::from_secs(5);
    let (sealed, _) = first_gateway().key().seal(&[], 0).unwrap();
    let (busy, validators) = Slow::committee([SLOW; 31]);
    let (held, _) = Slow::committee([SLOW, SLOW / 10]);
    let both = held.routes().to_vec();
    held.set_ranked_routes(both[..1].to_vec());
    held.forward(sealed.clone()).await.unwrap();
    held.set_ranked_routes(both);
    for _ in 0..8 {
        held.forward(sealed.clone()).await.unwrap();
    }
    assert_eq!(held.forward(sealed.clone()).await, Ok(Response::Sealed(vec![1])));
    for _ in 0..100 {
        busy.forward(sealed.clone()).await.unwrap();
    }
    assert!(validators.iter().map(|it| it.2.load(Relaxed)).sum::<usize>() < 120);
}

#[tokio::test(start_paused = true)]
async fn a_hundred_calls_send_swamped_validators_few_copies_and_all_soon_leave_a_silent_one() {
    const SWAMPED: Duration = Duration::from_secs(9);
    let (sealed, _) = first_gateway().key().seal(&[], 0).unwrap();
    let crowd = async |uplink: &Uplink| {
        let began = tokio::time::Instant::now();
        let calls = (0..100).map(|_| uplink.forward(sealed.clone()));
        assert!(futures::future::join_all(calls).await.iter().all(Result::is_ok));
        began.elapsed()
    };
    let (uplink, validators) = Slow::committee([SWAMPED; 31]);
    crowd(&uplink).await;
    assert!(validators.iter().map(|it| it.2.load(Relaxed)).sum::<usize>() <= 107);

    let prompt = Duration::from_secs(1);
    let (uplink, _) = Slow::committee([100 * SWAMPED, prompt, prompt, prompt]);
    let took = crowd(&uplink).await;
    assert!(took <= Duration::from_secs(5), "{took:?}");
}

/// Demands work in the name of validator 2, and then forwards.
struct TurningRelay(Uplink);

#[async_trait]
impl Route for TurningRelay {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let Ok(Request::Sealed(sealed)) = rpc::decode_request(&request) else { panic!() };
        let answer = async |_, proof: Option<_>, _| match proof {
            None => Err(RpcError::WorkRequired(Challenge { seed: 0x0202_0202, hashes: 1 })),
            Some(_) => self
                .0
                .forward(sealed.clone())
                .await
                .map_or(Err(RpcError::NotYet), |_| Err(RpcError::Busy)),
        };
        Ok(rpc::encode(&first_gateway().answer(&sealed, answer).await).into())
    }
}

#[tokio::test]
async fn a_proof_of_work_goes_to_the_validator_that_asked_though_the_relay_prefers_another() {
    let authority = Authority::default();
    let (relay, validators) = Slow::committee([Duration::ZERO; 4]);
    let keys = GatewayKeys::new(authority.network().clone());
    keys.observe_checkpoint(&Checkpoint {
        time: tollgate_platform::clock::now(),
        ..checkpoint(1, 0)
    });
    keys.learn(&authority.certify(first_gateway().key()));
    let read = Request::Submit(Transaction::query(Query::Accounts(Vec::new())));
    let relay = TurningRelay(relay.with_hedge_delay(Duration::from_secs(3600)));
    keys.through(relay).exchange(rpc::encode(&read).into()).await.unwrap_err();
    assert_eq!(Vec::from_iter(validators.iter().map(|it| it.2.load(Relaxed))), [0, 0, 1, 0]);
}
