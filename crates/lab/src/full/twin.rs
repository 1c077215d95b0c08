//! A member that runs on two devices, as the ledger hears it: everything twice, by different ways.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tollgate_protocol::rpc::RpcError;
use tollgate_uplink::Route;

use super::member_faults::MemberFaults;
use crate::population::Member;

pub struct DuplicatedRoute {
    own: Arc<dyn Route>,
    twins: Arc<dyn Route>,
    member: Member,
    member_faults: Arc<MemberFaults>,
}

impl DuplicatedRoute {
    /// A member's routes, each echoed to the next validator for as long as the member is cloned.
    pub fn fit(
        routes: Vec<Arc<dyn Route>>,
        member: Member,
        member_faults: &Arc<MemberFaults>,
    ) -> Vec<Arc<dyn Route>> {
        if !member_faults.ever_clones(member) {
            return routes;
        }
        let pairs = routes.iter().cloned().zip(routes.iter().cloned().cycle().skip(1));
        let fit = |(own, twins)| {
            Arc::new(Self { own, twins, member, member_faults: member_faults.clone() }) as _
        };
        pairs.map(fit).collect()
    }
}

#[async_trait]
impl Route for DuplicatedRoute {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        if self.member_faults.is_cloned(self.member, self.member_faults.now()) {
            let route = self.twins.clone();
            let request = request.clone();
            tokio::spawn(async move { route.exchange(request).await });
        }
        self.own.exchange(request).await
    }
}
