//! The one owner of a relay's port mapping. It holds one at most, and keeps its outside port.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::sleep;
use tollgate_protocol::{IpPrefix, SecretKey};

use super::router::{MapError, Router};
use crate::{Config, port};

/// Has the router forward a port to the relay's.
pub(crate) struct PortMapper {
    config: Arc<Config>,
    key: SecretKey,
    listening_port: u16,
    state: Mutex<State>,
}

struct State {
    /// The outside port that users were last told of, which is asked for first.
    port: u16,
    lease: Option<Lease>,
}

struct Lease {
    router: Router,
    inside: SocketAddr,
}

impl PortMapper {
    /// A router that restarts loses its mappings, and with UPnP does not say so. So a mapping is asked
    /// for again this often, however long its lease is.
    const RENEW_EVERY: Duration = Duration::from_secs(30);

    /// `saved_port` is the outside port of the last run.
    pub(super) fn new(
        config: Arc<Config>,
        key: SecretKey,
        listening_port: u16,
        saved_port: Option<u16>,
    ) -> Self {
        let state = State { port: saved_port.unwrap_or(listening_port), lease: None };
        Self { config, key, listening_port, state: Mutex::new(state) }
    }

    /// Makes or renews the mapping, if its outside is in `ip_prefix`. Behind a second NAT, such as a
    /// carrier's, it is not.
    pub(super) async fn map(&self, ip_prefix: IpPrefix) -> Option<SocketAddr> {
        if !self.config.map_port {
            return None;
        }
        let mut state = self.state.lock().await;
        let inside = SocketAddr::new(port::local_ip(&self.config), self.listening_port);
        if state.lease.as_ref().is_some_and(|lease| lease.inside != inside) {
            state.release().await;
        }
        let (router, outside) = self.ask_any(&state, inside).await?;
        *state = State { port: outside.port(), lease: Some(Lease { router, inside }) };
        if IpPrefix::of(outside.ip()) != ip_prefix {
            state.release().await;
            return None;
        }
        Some(outside)
    }

    /// Renews the mapping at this address, until the router refuses or moves it.
    pub(super) async fn keep(self: Arc<Self>, outside: SocketAddr) {
        loop {
            sleep(Self::RENEW_EVERY).await;
            if self.map(IpPrefix::of(outside.ip())).await != Some(outside) {
                return;
            }
        }
    }

    /// Closes the port, if one is mapped.
    pub async fn release(&self) {
        self.state.lock().await.release().await;
    }

    /// Asks in the way that worked last, and then in each protocol.
    async fn ask_any(&self, state: &State, inside: SocketAddr) -> Option<(Router, SocketAddr)> {
        let ask = |router| self.ask(router, inside, state.port);
        if let Some(lease) = &state.lease
            && let Some(renewed) = ask(lease.router.clone()).await
        {
            return Some(renewed);
        }
        if let Some(gateway) = gateway_of(inside.ip()).await {
            for router in [Router::Pcp(gateway, self.pcp_nonce()), Router::NatPmp(gateway)] {
                if let Some(mapped) = ask(router).await {
                    return Some(mapped);
                }
            }
        }
        ask(Router::find_upnp(inside.ip()).await?).await
    }

    /// Another port is tried only after a refusal, so a lost answer cannot leave a second one open.
    async fn ask(
        &self,
        router: Router,
        inside: SocketAddr,
        wanted: u16,
    ) -> Option<(Router, SocketAddr)> {
        for port in [wanted].into_iter().chain(port::random_ports(&self.config, &self.key)) {
            match router.map(inside, port).await {
                Ok(outside) => return Some((router, outside)),
                Err(MapError::PortRefused) => {}
                Err(MapError::Failed) => break,
            }
        }
        None
    }

    /// The same at each start, or the router would not let the relay renew its last run's mapping.
    fn pcp_nonce(&self) -> [u32; 3] {
        let secret = self.key.derive("tollgate/pcp-nonce/1", &self.listening_port);
        let (words, _) = secret.as_chunks();
        std::array::from_fn(|index| u32::from_le_bytes(words[index]))
    }
}

impl State {
    async fn release(&mut self) {
        if let Some(Lease { router, inside }) = self.lease.take() {
            router.unmap(inside, self.port).await.ok();
        }
    }
}

async fn gateway_of(own_ip: IpAddr) -> Option<Ipv4Addr> {
    let interfaces = tollgate_runtime::spawn_blocking(netdev::get_interfaces).await.ok()?;
    let interface =
        interfaces.into_iter().find(|interface| interface.ip_addrs().contains(&own_ip))?;
    interface.gateway?.ipv4.first().copied()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use igd_next::aio::Gateway;
    use igd_next::aio::tokio::Tokio;

    use super::*;

    const OUTSIDE: IpAddr = IpAddr::V4(Ipv4Addr::new(203, 0, 113, 2));
    const INSIDE_PORT: u16 = 4430;
    const NEIGHBOURS_PORT: u16 = 22;

    /// A router's mappings, from the outside port and its protocol to the inside port.
    type Table = Arc<parking_lot::Mutex<BTreeMap<(u16, &'static str), u16>>>;

    fn answer(table: &Table, request: &str) -> String {
        let port = |name: &str| -> u16 {
            let (_, rest) = request.split_once(&format!("<New{name}Port>")).unwrap();
            rest.split_once('<').unwrap().0.parse().unwrap()
        };
        let outside = || (port("External"), if request.contains(">UDP<") { "UDP" } else { "TCP" });
        let body = if request.contains("GetExternalIPAddress") {
            &format!(
                "<GetExternalIPAddressResponse><NewExternalIPAddress>{OUTSIDE}\
                 </NewExternalIPAddress></GetExternalIPAddressResponse>"
            )
        } else if request.contains("DeletePortMapping") {
            table.lock().remove(&outside());
            "<DeletePortMappingResponse/>"
        } else if *table.lock().entry(outside()).or_insert(port("Internal")) == INSIDE_PORT {
            "<AddPortMappingResponse/>"
        } else {
            "<Fault><detail><UPnPError><errorCode>718</errorCode>\
             <errorDescription>taken</errorDescription></UPnPError></detail></Fault>"
        };
        format!("<Envelope><Body>{body}</Body></Envelope>")
    }

    /// A mapper that has found a UPnP router with this table.
    async fn mapper(table: &Table, saved_port: Option<u16>) -> PortMapper {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let ports =
            ["NewExternalPort", "NewProtocol", "NewInternalPort"].map(String::from).to_vec();
        let gateway = Gateway {
            addr: listener.local_addr().unwrap(),
            root_url: "/".into(),
            control_url: "/".into(),
            control_schema_url: "/".into(),
            control_schema: [
                ("DeletePortMapping".into(), ports[..2].to_vec()),
                ("AddPortMapping".into(), ports),
            ]
            .into(),
            provider: Tokio,
        };
        let table = table.clone();
        let serve = move |request: String| std::future::ready(answer(&table, &request));
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(serve)).into_future());

        let inside = SocketAddr::from((Ipv4Addr::LOCALHOST, INSIDE_PORT));
        let config = Arc::new(Config { listen: inside, ..Config::default() });
        let mapper = PortMapper::new(config, SecretKey::generate(), INSIDE_PORT, saved_port);
        mapper.state.lock().await.lease =
            Some(Lease { router: Router::Upnp(gateway.into()), inside });
        mapper
    }

    async fn map(mapper: &PortMapper) -> u16 {
        mapper.map(IpPrefix::of(OUTSIDE)).await.unwrap().port()
    }

    #[tokio::test]
    async fn one_outside_port_outlives_restarts_of_the_router_and_of_the_relay() {
        let table = Table::default();
        table.lock().insert((INSIDE_PORT, "TCP"), NEIGHBOURS_PORT);
        let first_run = mapper(&table, None).await;
        let port = map(&first_run).await;
        for _ in 0..5 {
            assert_eq!(map(&first_run).await, port);
        }
        let ours = BTreeMap::from(["TCP", "UDP"].map(|protocol| ((port, protocol), INSIDE_PORT)));
        assert_eq!(table.lock().remove(&(INSIDE_PORT, "TCP")), Some(NEIGHBOURS_PORT));
        assert_eq!(*table.lock(), ours);

        table.lock().clear();
        map(&first_run).await;
        assert_eq!(*table.lock(), ours);

        first_run.release().await;
        assert!(table.lock().is_empty());
        assert_eq!(map(&mapper(&table, Some(port)).await).await, port);
    }

    #[tokio::test]
    async fn no_port_is_left_open_behind_a_second_nat() {
        let table = Table::default();
        let carrier = IpPrefix::of([198, 51, 100, 1].into());
        assert_eq!(mapper(&table, None).await.map(carrier).await, None);
        assert!(table.lock().is_empty());
    }
}
