//! Floods of what costs no money, from the address that honest users have too.

use std::num::NonZeroU32;

use futures::future::join_all;
use tollgate_protocol::rpc::{Request, Response, RpcError};
use tollgate_protocol::{Action, Amount, Order, Query, Signed, Stamp, Transaction};
use tollgate_uplink::CallError;
use tollgate_validator::Allowance;

use crate::rig::Rig;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn past_the_allowance_each_read_order_and_replay_costs_a_stamp_and_claims_cost_none() {
    let (mut rig, least) = (Rig::new(600_000, 0), NonZeroU32::MIN);
    rig.allow(Allowance { work_us_per_s: least, all_work_us_per_s: least, ..Allowance::default() });
    (0..4).for_each(|validator| rig.start(validator));
    // An uplink pays when it is asked to, so an honest user notices nothing.
    rig.bond_relay().await;
    let channel = rig.open_channel().await;
    rig.save(&channel, 5).await;
    let (uplink, id) = (rig.through(0), rig.network.id());
    for _ in 0..3 {
        rig.get(0, "/v1/supply").await;
        uplink.account(rig.user.id()).await.unwrap();
    }
    let counts =
        async || (rig.metric(0, "transactions_total").await, rig.metric(0, "stamps_total").await);
    let (logged, stamps) = counts().await;
    assert!(stamps > 0);

    let send = async |request: Request| {
        uplink.ask(&request, |answer| matches!(answer, Response::Proof(_)).then_some(())).await
    };
    let read = || Transaction::query(Query::Accounts(vec![rig.user.id(); 1024]));
    let hopeless = |nonce| {
        let action = Action::Transfer { to: rig.relay.id(), amount: Amount(1) };
        let order = Order { nonce, valid_through: Default::default(), action };
        Transaction::Order(Signed::new(id, &rig.user, order))
    };
    let replay = |copies| rig.claims(&rig.user, vec![rig.receipt(&channel, 5); copies]);
    let flood = (1..100).flat_map(|it| [read(), hopeless(100 + it), replay(it as usize)]);
    let answers = join_all(flood.map(Request::Submit).map(send)).await;
    let toll = Err(CallError::Unanswered(RpcError::Toll));
    assert!(answers.iter().all(|answer| *answer == toll), "{answers:?}");

    let paid = read();
    let stamp = Stamp::make(&paid, uplink.tip().await.unwrap().time);
    assert_eq!(send(Request::Stamped(read(), stamp)).await, toll);
    assert_eq!(send(Request::Stamped(paid.clone(), stamp)).await, Ok(()));
    assert_eq!(send(Request::Stamped(paid, stamp)).await, toll);

    // A bonded relay's claims are free, and so are anybody's that move money.
    for (sender, total) in [(&rig.relay, 4), (&rig.user, 6)] {
        let claims = rig.claims(sender, vec![rig.receipt(&channel, total)]);
        assert_eq!(send(Request::Submit(claims)).await, Ok(()));
    }
    assert_eq!(counts().await, (logged + 3, stamps + 1));
    rig.finish().await;
}
