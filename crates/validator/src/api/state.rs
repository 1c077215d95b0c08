//! What the handlers of the public port share: the RPC's, the JSON API's and the explorer's.

use std::sync::Arc;

use bytes::Bytes;
use tollgate_protocol::IpPrefix;
use tollgate_protocol::rpc::RpcError;

use crate::admission::quota::{Grant, Quota};
use crate::api::history::RecentTotals;
use crate::validator::Validator;

/// What a request or its answer costs while it waits, besides its body.
pub const REQUEST_BYTES: usize = 4352;

/// What every handler has.
#[derive(Clone)]
pub struct ApiState {
    pub validator: Arc<Validator>,
    pub history: RecentTotals,
}

/// An answer, charged to its asker until the last byte has left.
struct Charged(Vec<u8>, #[expect(dead_code, reason = "it is only held")] Grant);

impl ApiState {
    /// An answer's bytes, unless the asker already has too many that it is not reading.
    pub fn charge(&self, to: IpPrefix, bytes: Vec<u8>) -> Result<Bytes, RpcError> {
        charge(&self.validator.limits.memory, to, bytes)
    }
}

/// The same, out of this quota.
pub fn charge(memory: &Quota, to: IpPrefix, bytes: Vec<u8>) -> Result<Bytes, RpcError> {
    let grant = memory.take(to, REQUEST_BYTES + bytes.len()).ok_or(RpcError::Busy)?;
    Ok(Bytes::from_owner(Charged(bytes, grant)))
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}
