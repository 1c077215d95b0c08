use std::net::TcpListener;
use std::time::Duration;

use tollgate_config::network_file::Contents;
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{Endpoint, Params, SecretKey};

use super::*;

/// A client whose only validator never answers.
fn in_a_halt(folder: &std::path::Path, validator: &TcpListener) -> (Tollgate, Config) {
    let api = validator.local_addr().unwrap().to_string();
    let contents = Contents {
        seeds: Vec::new(),
        mirrors: Vec::new(),
        witnesses: Default::default(),
        genesis: Authority::new(Params::for_epoch_ms(20_000), Vec::new())
            .network()
            .genesis()
            .clone(),
        eras: Vec::new(),
        endpoints: vec![Endpoint { id: SecretKey::generate().id(), peers: api.clone(), api }],
    };
    tollgate_config::save(&folder.join("network.toml"), &contents).unwrap();
    let config =
        Config { network: Some("network.toml".into()), ..Config::default() }.within(folder);
    (Tollgate::start(config.clone(), None).unwrap(), config)
}

#[test]
fn a_stop_frees_the_folder_though_another_call_is_waiting() {
    let folder = tempfile::tempdir().unwrap();
    let validator = TcpListener::bind("127.0.0.1:0").unwrap();
    let (client, config) = in_a_halt(folder.path(), &validator);
    let link = tollgate_wallet::Gift::new(Amount(1 << 30)).to_string();
    std::thread::scope(|scope| {
        scope.spawn(|| client.redeem(link).unwrap_err());
        std::thread::sleep(Duration::from_secs(1));
        client.stop().unwrap();
        Tollgate::start(config, None).unwrap();
    });
}

#[test]
fn after_a_stop_the_system_looks_names_up_and_not_the_last_tuns_resolver() {
    let folder = tempfile::tempdir().unwrap();
    let validator = TcpListener::bind("127.0.0.1:0").unwrap();
    let (client, _) = in_a_halt(folder.path(), &validator);
    resolve_with(Some(Arc::new(|_| Box::pin(async { Err(std::io::Error::other("it is gone")) }))));
    client.stop().unwrap();
    let host = format!("localhost:{}", validator.local_addr().unwrap().port());
    client.runtime.block_on(tollgate_runtime::net::connect_to_host(&host, None)).unwrap();
}
