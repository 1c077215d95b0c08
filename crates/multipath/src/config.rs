//! QUIC's settings.

use std::sync::Arc;
use std::time::Duration;

use noq_proto::{
    AckFrequencyConfig, ClientConfig, EndpointConfig, RandomConnectionIdGenerator, ServerConfig,
    TransportConfig, crypto,
};

use crate::lane::LaneFactory;

/// Fits an MTU of 1,500 with IPv6, UDP and a route's header.
pub const PACKET_BYTES: usize = 1447;
pub(crate) const MAX_LANES: u32 = 13;
pub(crate) const ACK_DELAY: Duration = Duration::from_millis(10);

fn transport() -> Arc<TransportConfig> {
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold(15u32.into())
        .max_ack_delay(Some(ACK_DELAY))
        .reordering_threshold(3u32.into());
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(256u32.into())
        .max_concurrent_uni_streams(0u32.into())
        .max_concurrent_multipath_paths(MAX_LANES)
        .max_idle_timeout(None)
        .stream_receive_window((16u32 << 20).into())
        .send_window(32 << 20)
        .initial_rtt(Duration::from_millis(200))
        .initial_mtu(PACKET_BYTES as u16)
        .min_mtu(PACKET_BYTES as u16)
        .mtu_discovery_config(None)
        .ack_frequency_config(Some(acks))
        .congestion_controller_factory(Arc::new(LaneFactory));
    Arc::new(config)
}

pub(crate) fn endpoint(seed: [u8; 32]) -> Arc<EndpointConfig> {
    let mut config = EndpointConfig::default();
    config
        .rng_seed(Some(seed))
        .cid_generator(Arc::new(|| Box::new(RandomConnectionIdGenerator::new(4))));
    Arc::new(config)
}

/// A client's settings, around its TLS settings.
pub fn client_config(tls: Arc<dyn crypto::ClientConfig>) -> ClientConfig {
    let mut config = ClientConfig::new(tls);
    config.transport_config(transport());
    config
}

/// An exit's settings, around its TLS settings.
pub fn server_config(tls: Arc<dyn crypto::ServerConfig>) -> Arc<ServerConfig> {
    let mut config = ServerConfig::with_crypto(tls);
    config.transport_config(transport());
    Arc::new(config)
}
