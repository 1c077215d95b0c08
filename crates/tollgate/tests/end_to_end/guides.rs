//! Every configuration in `docs/guides`, run by the real program as a reader would run it.
//!
//! A snippet is a `toml` block whose first line is a comment that names its file. Only ids and
//! addresses are changed. Snippets for a file that `init` writes are pasted at its end.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use tollgate_platform::testing::spare_address;

use crate::devnet::{get, wait};

/// All the guides' snippets for each file, joined.
fn snippets() -> BTreeMap<String, String> {
    let mut files = BTreeMap::<_, String>::new();
    let guides = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/guides");
    for guide in fs::read_dir(guides).unwrap() {
        let text = fs::read_to_string(guide.unwrap().path()).unwrap();
        for (place, part) in text.split("```").enumerate() {
            match part.strip_prefix("toml\n# ").filter(|_| place % 2 == 1) {
                Some(snippet) => {
                    let (file, body) = snippet.split_once('\n').unwrap();
                    files.entry(file.to_owned()).or_default().push_str(body);
                }
                None => {
                    let stray = part.lines().find(|line| line.contains(" = "));
                    assert_eq!(stray, None, "put settings in a toml block that names its file");
                }
            }
        }
    }
    files
}

/// A reader's folder, and the nodes that she has started.
struct Reader {
    folder: tempfile::TempDir,
    nodes: Vec<Child>,
}

impl Reader {
    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn command(&self, folder: &str, line: &str) -> Command {
        fs::create_dir_all(self.path(folder)).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_tollgate"));
        command.current_dir(self.path(folder)).env("HOME", self.folder.path());
        command.args(line.split(' '));
        command
    }

    fn run(&self, folder: &str, line: &str) -> String {
        let output = self.command(folder, line).output().unwrap();
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    }

    /// Makes a mistake, and returns what the program says of it.
    fn refusal(&self, folder: &str, line: &str) -> String {
        let output = self.command(folder, line).output().unwrap();
        assert!(!output.status.success(), "{line}");
        String::from_utf8(output.stderr).unwrap()
    }

    fn start(&mut self, folder: &str, line: &str) {
        let node = self.command(folder, line).stdout(Stdio::null()).spawn();
        self.nodes.push(node.unwrap());
    }

    fn paste(&self, file: &str, snippet: &str) {
        let path = self.path(file);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, fs::read_to_string(&path).unwrap_or_default() + snippet).unwrap();
    }

    /// Waits for something, and fails as soon as a node has refused its configuration.
    fn until(&mut self, what: &str, mut holds: impl FnMut() -> bool) {
        wait(what, || {
            assert!(self.nodes.iter_mut().all(|node| node.try_wait().unwrap().is_none()), "{what}");
            holds().then_some(())
        });
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        for node in &mut self.nodes {
            node.kill().ok();
            node.wait().ok();
        }
    }
}

/// A prober's origin listens on every address, where any outgoing connection could take an
/// ephemeral port first. So this one is below those, and below the ports of devnets and relays.
fn origin_address() -> String {
    let is_free = |port: &u16| std::net::TcpListener::bind(("0.0.0.0", *port)).is_ok();
    format!("{}:{}", spare_address().ip(), (9_000..10_000).find(is_free).unwrap())
}

fn address() -> String {
    spare_address().to_string()
}

fn found_network(reader: &mut Reader, mut plan: String, validator: &str, mirrors: &str) {
    plan = plan.replace("tollgate1ns0…", &reader.run(".", "found --key treasury.key"));
    let mut apis = Vec::new();
    let mut ceremonies = Vec::new();
    for (number, id) in (1..).zip(["3b6a…", "81d0…", "c47f…", "e925…"]) {
        let peers = address();
        let api = address();
        plan = plan.replace(id, &reader.run(&format!("v{number}"), "found --key validator.key"));
        plan = plan.replace(&format!("v{number}.example.org:7000"), &peers);
        plan = plan.replace(&format!("v{number}.example.org:7001"), &api);
        plan = plan.replace(&format!("seed{number}.example.org:7001"), &api);
        let settings = validator.replace("0.0.0.0:7000", &peers).replace("0.0.0.0:7001", &api);
        reader.paste(&format!("v{number}/validator.toml"), &settings);
        apis.push(api);
        ceremonies.push(format!(
            "found --key validator.key --plan ../plan.toml --listen {peers} --wait 2m"
        ));
    }
    for (number, id) in (1..).zip(["91c4…", "2e7b…", "b058…", "6fa3…"]) {
        plan = plan.replace(id, &reader.run(&format!("w{number}"), "witness init"));
    }
    reader.paste("plan.toml", &plan);
    assert!(reader.refusal("v1", "found --key typo.key --plan ../plan.toml").contains("--key"));
    assert!(!reader.path("v1/typo.key").exists());
    reader.paste("portless.toml", &plan.replace(&apis[1], "v2.example.org"));
    let portless = "found --key validator.key --plan ../portless.toml --wait 1s";
    assert!(reader.refusal("v1", portless).contains("has no port"));
    let founders = ["v1", "v2", "v3", "v4"];
    std::thread::scope(|scope| {
        for (founder, ceremony) in founders.iter().zip(&ceremonies) {
            scope.spawn(|| reader.run(founder, ceremony));
        }
    });
    fs::copy(reader.path("v1/network.toml"), reader.path("network.toml")).unwrap();
    for founder in founders {
        let file = reader.path(founder).join("network.toml");
        fs::write(&file, mirrors.to_owned() + &fs::read_to_string(&file).unwrap()).unwrap();
        reader.start(founder, "validator run");
    }
    for witness in ["w1", "w2", "w3", "w4"] {
        fs::copy(reader.path("network.toml"), reader.path(witness).join("network.toml")).unwrap();
        reader.start(witness, &format!("witness run --api {}", address()));
    }
    let is_up = |api: &String| get(api, "/v1/supply").is_some();
    reader.until("the validators", || apis.iter().all(is_up));
}

/// The file that `init` wrote is still a configuration with all its examples uncommented.
fn assert_examples_are_sound<T: serde::de::DeserializeOwned>(file: &Path) {
    let written = fs::read_to_string(file).unwrap();
    assert!(written.contains("\n# "), "{written}");
    toml::from_str::<T>(&written.replace("\n# ", "\n")).unwrap();
}

#[test]
fn every_snippet_in_the_guides_runs() {
    let mut snippets = snippets();
    let mut take = |file: &str| snippets.remove(file).expect(file);
    let mut reader = Reader { folder: tempfile::tempdir().unwrap(), nodes: Vec::new() };
    let mirrors = take("network.toml").replace("ITS.NAME", "localhost");
    found_network(&mut reader, take("plan.toml"), &take("validator.toml"), &mirrors);
    let fund = |reader: &Reader, key: &str, amount: &str| {
        let account = reader.run(".", &format!("found --key {key}"));
        let send =
            format!("wallet send {account} {amount} --key treasury.key --network network.toml");
        reader.run(".", &send);
    };
    let is_bonded = |reader: &Reader, key: &str| {
        let balance = format!("--json wallet balance --key {key} --network network.toml");
        reader.run(".", &balance).contains("\"stake\"")
    };

    let listen = address();
    let api = address();
    let init =
        format!("relay init --network ../network.toml --mbps 50 --listen {listen} --api {api}");
    reader.run("relay", &init);
    assert_examples_are_sound::<tollgate_relay::Config>(&reader.path("relay/relay.toml"));
    let account = reader.run(".", "found --key relay/relay.key");
    reader.paste("volunteers.txt", &format!("# Stakes\n{account} 1GB\n\n{account} 1 GB # more\n"));
    let send_list = "wallet send-list volunteers.txt --key treasury.key --network network.toml";
    reader.run(".", send_list);
    assert!(reader.refusal(".", send_list).contains("already sent in the last day: 2, 4;"));
    assert!(reader.run("relay", "wallet balance").contains("2.0 GB  in the account"));
    assert_eq!(reader.run(".", &format!("{send_list} --again")).matches("Sent 1.0 GB").count(), 2);
    reader.paste("relay/relay.toml", &take("relay.toml").replace("YOUR.ADDRESS", "localhost"));
    reader.start("relay", "relay run");
    reader
        .until("an exit", || get(&api, "/v1/status").is_some_and(|status| status["exit"] == true));
    wait("the relay's bond", || is_bonded(&reader, "relay/relay.key").then_some(()));
    let gifts = reader.run("relay", "wallet gift 1MB --count 3");
    assert_eq!(gifts.matches("tollgate-gift:").count(), 3);
    assert_eq!(gifts.lines().count(), 3);
    assert!(reader.run("relay", "wallet balance").contains("staked as a relay"));
    assert_eq!(reader.run("relay", "wallet history").matches("made into a gift").count(), 3);
    assert!(reader.run("relay", "status").contains("as an exit"));
    assert!(reader.run("v1", "status").contains("protocol   version 4"));

    let origin = origin_address();
    let host = address();
    let api = address();
    reader.run(
        "prober",
        &format!("prober init --network ../network.toml --link-mbps 500 --origin {origin}"),
    );
    assert_examples_are_sound::<tollgate_prober::Config>(&reader.path("prober/prober.toml"));
    reader.paste("prober/prober.toml", &take("prober.toml").replace("203.0.113.6:8444", &host));
    let settings = take("host.toml").replace("203.0.113.6:8444", &host);
    reader.paste("prober/host.toml", &settings.replace("0.0.0.0:8444", &host));
    fs::copy(reader.path("network.toml"), reader.path("prober/network.toml")).unwrap();
    reader.start("prober", "prober host --config host.toml");
    reader.until("the prober's host", || TcpStream::connect(&host).is_ok());
    reader.start("prober", &format!("prober run --config prober.toml --api {api}"));
    reader.until("the prober to ask for its stake", || {
        let problem = get(&api, "/v1/status").map(|status| status["problem"].to_string());
        problem.is_some_and(|problem| problem.contains("needs a stake of 200"))
    });
    fund(&reader, "prober/prober.key", "1TB");
    wait("the prober's bond", || is_bonded(&reader, "prober/prober.key").then_some(()));

    let socks = address();
    let http = address();
    let api = address();
    reader.paste(".tollgate/client.toml", &take("client.toml"));
    reader.start(
        ".",
        &format!("client --network network.toml --socks {socks} --http {http} --api {api}"),
    );
    reader.until("the client", || get(&api, "/v1/status").is_some());
    reader.until("its health check to name the empty wallet", || {
        let url = format!("http://{api}/health");
        let health = Command::new("curl").args(["--silent", "--noproxy", "*", &url]).output();
        String::from_utf8_lossy(&health.unwrap().stdout).contains("empty wallet")
    });
    assert!(reader.run(".", &format!("status --api {api}")).contains("not connected"));

    assert_eq!(Vec::from_iter(snippets.keys()), Vec::<&String>::new(), "these were not run");
}
