//! A route to the validators that puts all that passes over it on record.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tollgate_protocol::Network;
use tollgate_protocol::rpc::{self, RpcError};
use tollgate_uplink::{Route, follow_eras};

use crate::Recorder;

impl Recorder {
    /// The same route, recorded.
    pub fn tap(&self, network: &Network, route: Arc<dyn Route>) -> Arc<dyn Route> {
        Arc::new(Tap { recorder: self.clone(), network: network.clone(), route })
    }
}

struct Tap {
    recorder: Recorder,
    network: Network,
    route: Arc<dyn Route>,
}

#[async_trait]
impl Route for Tap {
    async fn exchange(&self, bytes: Bytes) -> Result<Bytes, RpcError> {
        let Ok(request) = rpc::decode_request(&bytes) else {
            return self.route.exchange(bytes).await;
        };
        let asked = self.recorder.now();
        self.recorder.request(&self.network, &request);
        let answer = self.route.exchange(bytes).await?;
        if let Ok(reply) = rpc::decode_reply(&answer) {
            // The uplink above follows eras too, but only after this answer has passed.
            if reply.as_ref().is_ok_and(|response| response.era() > self.network.era()) {
                follow_eras(&self.network, self, &[]).await;
            }
            self.recorder.reply(&self.network, asked, &request, &reply);
        }
        Ok(answer)
    }
}
