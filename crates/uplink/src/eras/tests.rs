use async_trait::async_trait;
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{
    Boundary, Checkpoint, Digest, Epoch, Outcome, Query, Timestamp, Transaction, TxResult, Version,
};

use super::*;
use crate::GatewayKeys;

/// Answers as its authority's validators would, after so long. As a relay's route, it is the relay too.
struct Validator(Authority, Duration);

#[async_trait]
impl Route for Validator {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        tokio::time::sleep(self.1).await;
        let tip = Checkpoint {
            height: 1,
            time: tollgate_platform::clock::now(),
            epoch: Epoch(0),
            epoch_ends: Timestamp(u64::MAX),
            settled: None,
            outcomes: Digest::ZERO,
            version: Version::SECOND,
            upgrade_at: None,
        };
        let answer = async |request: Request| match request.transaction() {
            Some(sent) => {
                let outcome =
                    Outcome { transaction: sent.digest(), result: TxResult::Roots(vec![]) };
                Ok(Response::Proof(self.0.prove(outcome, tip)))
            }
            None => Ok(Response::Tip(self.0.certify(tip))),
        };
        let request = rpc::decode_request(&request).unwrap();
        Ok(rpc::encode(&self.0.gateway(Epoch(0), request, answer).await).into())
    }
}

fn after_eras(count: usize, first: Boundary) -> Authority {
    let validators = Authority::default();
    (0..count).for_each(|_| drop(validators.begin_era(first)));
    validators
}

fn newcomer(routes: Vec<(Authority, Duration)>) -> Uplink {
    let route = |(authority, delay)| Arc::new(Validator(authority, delay)) as _;
    let uplink = Uplink::new(Authority::default().network().clone(), Vec::new());
    uplink.set_ranked_routes(routes.into_iter().map(route).collect());
    uplink
}

#[tokio::test(start_paused = true)]
async fn one_call_takes_a_node_through_many_eras_and_it_then_believes_no_earlier_one() {
    let count = 2 * EraProof::MAX_AT_ONCE + 1;
    let uplink = newcomer(vec![(after_eras(count, Boundary::ORIGIN), Duration::ZERO)]);
    uplink.tip().await.unwrap();
    assert_eq!(uplink.network().era(), EraNumber(count as u64));
    let retired = Validator(after_eras(count - 1, Boundary::ORIGIN), Duration::ZERO);
    uplink.set_routes(vec![Arc::new(retired)]);
    assert_eq!(uplink.roots(Epoch(0)).await, Err(CallError::Forged));
}

#[tokio::test(start_paused = true)]
async fn a_past_quorum_that_answers_first_does_not_lead_a_node_away() {
    let false_chain = after_eras(3, Boundary { height: 1, ..Boundary::ORIGIN });
    let real = (after_eras(2, Boundary::ORIGIN), Duration::from_secs(1));
    let uplink = newcomer(vec![(false_chain, Duration::ZERO), real]);
    assert_eq!(uplink.tip().await, Err(CallError::Forged));
    let network = uplink.network();
    assert_eq!((network.era(), network.rivals().unwrap().era), (EraNumber::GENESIS, EraNumber(1)));
}

#[tokio::test(start_paused = true)]
async fn a_silent_route_holds_up_a_change_of_era_only_briefly() {
    let validators = after_eras(1, Boundary::ORIGIN);
    let routes = [Duration::ZERO, Duration::MAX].map(|delay| (validators.clone(), delay));
    let began = Instant::now();
    newcomer(routes.into()).tip().await.unwrap();
    assert_eq!(began.elapsed(), RIVALS_WITHIN);
}

#[tokio::test]
async fn a_user_behind_a_relay_goes_on_in_the_next_era_with_no_failed_call() {
    let validators = Authority::default();
    let network = Authority::default().network().clone();
    let route =
        GatewayKeys::new(network.clone()).through(Validator(validators.clone(), Duration::ZERO));
    let uplink = Uplink::new(network, vec![Arc::new(route)]);
    for era in 0..3 {
        uplink.submit(Transaction::query(Query::Roots(Epoch(0)))).await.unwrap();
        assert_eq!(uplink.network().era(), EraNumber(era));
        validators.begin_era(Boundary::ORIGIN);
    }
}

/// Answers every request with these eras.
struct Shows(Vec<EraProof>);

#[async_trait]
impl Route for Shows {
    async fn exchange(&self, _: Bytes) -> Result<Bytes, RpcError> {
        Ok(rpc::encode(&rpc::Reply::Ok(Response::Eras(self.0.clone()))).into())
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_with_a_restarts_own_file_shows_others_the_witnesses_approvals_too() {
    use tollgate_protocol::{Era, Restart, SecretKey};
    let [member, witness] = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]));
    let validators = Authority::default();
    let mut last = validators.next_era(Boundary::ORIGIN);
    last.era.members = vec![member.id()];
    last.era.witnesses = vec![witness.id()].try_into().unwrap();
    let era = Era {
        number: last.era.number.next(),
        previous: last.era.digest(),
        restart: Some(Restart { handover: Digest::ZERO, lost: None }),
        ..last.era.clone()
    };
    let approved_by = |keys: &[&SecretKey]| {
        let approvals =
            keys.iter().map(|key| era.approve(validators.network().id(), key)).collect();
        EraProof { era: era.clone(), certificate: None, approvals }
    };
    let network = |eras: &[EraProof]| {
        Network::with_eras(validators.network().genesis().clone(), eras).unwrap()
    };
    let validator = Arc::new(Shows(vec![approved_by(&[&member, &witness])]));
    let relay = Uplink::new(network(&[last.clone(), approved_by(&[&member])]), vec![validator]);
    let user = network(&[last]);
    user.follow(&relay.eras_after(user.era()).await);
    assert_eq!(user.era(), era.number);
}
