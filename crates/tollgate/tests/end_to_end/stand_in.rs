//! A network for tests of what users and volunteers see, in which validators are only a means. Its relays
//! and client are real processes, laid out as a devnet's. Its ledger is a [`Chain`] in the test's own process.

use std::net::SocketAddr;
use std::path::Path;

use serde::Serialize;
use tollgate_platform::files;
use tollgate_platform::testing::spare_address;
use tollgate_protocol::{AccountId, Amount, NetworkFile, Params, SecretKey};
use tollgate_relay::ExitConfig;
use tollgate_testkit::{Chain, Pace, loopback};

use crate::devnet::{Devnet, EPOCH_S, Node, wait};

const CLIENT_CREDIT: Amount = Amount(100_000_000_000);
const NETWORK_FILE: &str = "../network.toml";

impl Devnet {
    /// So many exits and a client, with no probers.
    pub fn without_validators(relays: usize) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let params = Params::for_epoch_ms(EPOCH_S * 1000);
        let mut layout = Layout { folder: folder.path(), nodes: Vec::new(), accounts: Vec::new() };
        (1..=relays).for_each(|number| layout.relay(number, params.relay_stake));
        layout.client();
        let Layout { nodes, accounts, .. } = layout;

        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(1).enable_all().build().unwrap();
        let file = runtime.block_on(async {
            let chain = Chain::start_at(Pace::Batched, params, &accounts);
            let listener = loopback::listen();
            let endpoints = vec![Chain::endpoint(listener.local_addr().unwrap())];
            let genesis = chain.network().genesis().clone();
            tokio::spawn(chain.serve(listener));
            NetworkFile { genesis, endpoints }
        });
        tollgate_config::save(&folder.path().join("network.toml"), &file).unwrap();

        let mut net = Self::around(folder, runtime);
        for node in nodes {
            net.add(node.clone());
            wait(&format!("{} to be ready", node.name), || node.is_healthy().then_some(()));
        }
        net
    }
}

struct Layout<'a> {
    folder: &'a Path,
    nodes: Vec<Node>,
    accounts: Vec<(AccountId, Amount)>,
}

impl Layout<'_> {
    fn relay(&mut self, number: usize, stake: Amount) {
        let [listen, api] = [(); 2].map(|()| spare_address());
        let config = tollgate_relay::Config {
            network: NETWORK_FILE.into(),
            listen,
            source: Some(listen.ip()),
            map_port: false,
            api: Some(api),
            claim_mbps: 50.0,
            drain_seconds: 2,
            exit: ExitConfig { enabled: true, allow_private: true, ..ExitConfig::default() },
            ..Default::default()
        };
        self.add("relay", number, &config, &config.key, api, stake);
    }

    fn client(&mut self) {
        let [socks, http, api] = [(); 3].map(|()| spare_address());
        let config = tollgate_client::Config {
            network: Some(NETWORK_FILE.into()),
            socks: Some(socks),
            http: Some(http),
            api: Some(api),
            ..Default::default()
        };
        let node = self.add("client", 1, &config, &config.key, api, CLIENT_CREDIT);
        node.socks = Some(socks.to_string());
        node.http = Some(http.to_string());
    }

    fn add(
        &mut self,
        role: &str,
        number: usize,
        config: &impl Serialize,
        key_file: &Path,
        api: SocketAddr,
        funds: Amount,
    ) -> &mut Node {
        let name = format!("{role}-{number}");
        let key = SecretKey::generate();
        let folder = self.folder.join(&name);
        let file = folder.join(role).with_extension("toml");
        files::create_folder(&folder).unwrap();
        files::write_key(&folder.join(key_file), &key).unwrap();
        tollgate_config::save(&file, config).unwrap();
        self.accounts.push((key.id(), funds));
        let command =
            [env!("CARGO_BIN_EXE_tollgate"), role, "run", "--config", file.to_str().unwrap()];
        self.nodes.push_mut(Node {
            role: role.into(),
            name,
            id: key.public().to_string(),
            command: command.map(String::from).into(),
            data: folder.join("data"),
            log: folder.join("log"),
            api: format!("http://{api}"),
            ..Node::default()
        })
    }
}
