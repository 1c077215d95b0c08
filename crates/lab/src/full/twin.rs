//! A member that runs on two devices, as the ledger hears it: everything twice, by different ways.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tollgate_protocol::rpc::RpcError;
use tollgate_uplink::Route;

use super::weather::Weather;
use crate::population::Member;

pub struct Twinned {
    own: Arc<dyn Route>,
    twins: Arc<dyn Route>,
    member: Member,
    weather: Arc<Weather>,
}

impl Twinned {
    /// A member's routes, each echoed to the next validator for as long as the member is cloned.
    pub fn fit(
        routes: Vec<Arc<dyn Route>>,
        member: Member,
        weather: &Arc<Weather>,
    ) -> Vec<Arc<dyn Route>> {
        if !weather.ever_clones(member) {
            return routes;
        }
        let pairs = routes.iter().cloned().zip(routes.iter().cloned().cycle().skip(1));
        let fit =
            |(own, twins)| Arc::new(Self { own, twins, member, weather: weather.clone() }) as _;
        pairs.map(fit).collect()
    }
}

#[async_trait]
impl Route for Twinned {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        if self.weather.is_cloned(self.member, self.weather.now()) {
            let route = self.twins.clone();
            let request = request.clone();
            tokio::spawn(async move { route.exchange(request).await });
        }
        self.own.exchange(request).await
    }
}
