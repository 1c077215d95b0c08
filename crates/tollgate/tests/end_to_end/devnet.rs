//! A running `tollgate devnet`, and the means to look at it and hurt it.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;
use tokio::runtime::Runtime;

/// Short, to keep the tests short, and still room for nine probers' probes.
pub const EPOCH_S: u64 = 15;

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Node {
    pub role: String,
    pub name: String,
    pub id: String,
    pub pid: i32,
    pub command: Vec<String>,
    pub data: PathBuf,
    pub log: PathBuf,
    pub api: String,
    pub socks: Option<String>,
    pub http: Option<String>,
}

impl Node {
    /// Its answer, or `None` if it is down, catching up, or has no such thing yet.
    pub fn get(&self, path: &str) -> Option<Value> {
        get(self.api.strip_prefix("http://").unwrap(), path)
    }

    /// Its answer, once it has one.
    pub fn read(&self, path: &str) -> Value {
        wait(&format!("{path} of {}", self.name), || self.get(path))
    }

    /// Its whole response, unless it is down.
    pub fn text(&self, path: &str) -> Option<String> {
        fetch(self.api.strip_prefix("http://").unwrap(), path)
    }

    pub fn is_healthy(&self) -> bool {
        self.text("/health").is_some_and(|response| response.get(9..12) == Some("200"))
    }

    pub fn settled(&self) -> Option<u64> {
        self.get("/v1/status")?["settled_epoch"].as_u64()
    }
}

pub struct Devnet {
    folder: TempDir,
    nodes: Vec<Node>,
    /// The devnet itself, then each node that was started again.
    children: Vec<Child>,
    /// Runs the ledger, if no validators do.
    _stand_in: Option<Runtime>,
}

impl Devnet {
    pub fn start(flags: &[&str]) -> Self {
        Self::with_epochs(EPOCH_S, flags)
    }

    pub fn with_epochs(seconds: u64, flags: &[&str]) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let devnet = Command::new(env!("CARGO_BIN_EXE_tollgate"))
            .args(["devnet", "--epoch", &format!("{seconds}s"), "--dir"])
            .arg(folder.path())
            .args(flags)
            .stdout(Stdio::null())
            .spawn();
        let mut net =
            Self { folder, nodes: Vec::new(), children: vec![devnet.unwrap()], _stand_in: None };
        let path = net.path("devnet.json");
        let listing = wait("devnet.json", || {
            assert_eq!(net.children[0].try_wait().unwrap(), None, "the devnet stopped");
            fs::read(&path).ok()
        });
        net.nodes = nodes_in(&listing);
        net
    }

    /// The devnet in this folder, with none of its nodes running.
    pub fn stopped(folder: TempDir) -> Self {
        let listing = fs::read(folder.path().join("devnet.json")).unwrap();
        let mut nodes = nodes_in(&listing);
        for node in &mut nodes {
            node.command[0] = env!("CARGO_BIN_EXE_tollgate").into();
        }
        Self { folder, nodes, children: Vec::new(), _stand_in: None }
    }

    /// One with no nodes yet, whose ledger runs on this runtime.
    pub fn around(folder: TempDir, stand_in: Runtime) -> Self {
        Self { folder, nodes: Vec::new(), children: Vec::new(), _stand_in: Some(stand_in) }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn all(&self, role: &str) -> Vec<Node> {
        self.nodes.iter().filter(|node| node.role == role).cloned().collect()
    }

    pub fn client(&self) -> Node {
        self.all("client").remove(0)
    }

    /// The client's channels, spent ones too.
    pub fn channels(&self) -> Vec<Value> {
        list(self.client().read("/v1/channels"))
    }

    pub fn signal(&self, node: &Node, signal: Signal) {
        let node = self.nodes.iter().find(|other| other.name == node.name).unwrap();
        kill_process(Pid::from_raw(node.pid).unwrap(), signal).unwrap();
    }

    /// Signals a node, and waits until it has let go of its folder.
    pub fn stop(&self, node: &Node, signal: Signal) {
        self.signal(node, signal);
        let lock = File::open(node.data.join("lock")).unwrap();
        wait(&format!("{} to stop", node.name), || lock.try_lock().ok());
    }

    /// Starts a node that the devnet did not.
    pub fn add(&mut self, node: Node) {
        self.nodes.push(node.clone());
        self.restart(&node);
    }

    /// Takes a node that has stopped for good off the list.
    pub fn forget(&mut self, node: &Node) {
        self.nodes.retain(|other| other.name != node.name);
    }

    pub fn restart(&mut self, node: &Node) {
        let log = File::options().create(true).append(true).open(&node.log).unwrap();
        let mut command = Command::new(&node.command[0]);
        let child = command.args(&node.command[1..]).stdout(Stdio::null()).stderr(log).spawn();
        self.children.push(child.unwrap());
        let pid = self.children.last().unwrap().id().cast_signed();
        self.nodes.iter_mut().find(|other| other.name == node.name).unwrap().pid = pid;
    }

    /// Waits until every validator has settled so many more epochs, and returns the last.
    pub fn settle(&self, epochs: u64) -> u64 {
        let validators = self.all("validator");
        let newest = validators.iter().filter_map(Node::settled).max();
        let goal = newest.map_or(0, |epoch| epoch + 1) + epochs - 1;
        for epoch in 0..=goal {
            let everywhere = || validators.iter().all(|node| node.settled() >= Some(epoch));
            wait(&format!("epoch {epoch} on every validator"), || everywhere().then_some(()));
        }
        goal
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in &self.nodes {
                let log = fs::read_to_string(&node.log).unwrap_or_default();
                let lines: Vec<_> = log.lines().collect();
                let tail = lines[lines.len().saturating_sub(15)..].join("\n");
                eprintln!("--- {}\n{tail}", node.name);
            }
        }
        for (place, child) in self.children.iter_mut().enumerate().rev() {
            let signal = if place == 0 { Signal::TERM } else { Signal::KILL };
            if let Ok(None) = child.try_wait() {
                kill_process(Pid::from_child(child), signal).unwrap();
                child.wait().unwrap();
            }
        }
    }
}

fn nodes_in(listing: &[u8]) -> Vec<Node> {
    let mut listing: Value = serde_json::from_slice(listing).unwrap();
    serde_json::from_value(listing["nodes"].take()).unwrap()
}

/// Waits for something that must come. The limit only tells a hang from a slow machine.
pub fn wait<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(90);
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(200));
    }
}

/// Runs the program to its end.
pub fn tollgate(arguments: &[&str]) -> Output {
    Command::new(env!("CARGO_BIN_EXE_tollgate")).args(arguments).output().unwrap()
}

pub fn list(value: Value) -> Vec<Value> {
    serde_json::from_value(value).unwrap()
}

/// The sum of one field over rows.
pub fn total<'a>(rows: impl IntoIterator<Item = &'a Value>, field: &str) -> u64 {
    rows.into_iter().map(|row| row[field].as_u64().unwrap()).sum()
}

/// The JSON at `host:port`, or `None` if it is down, catching up, or has no such thing yet.
pub fn get(host: &str, path: &str) -> Option<Value> {
    let response = fetch(host, path)?;
    let (head, body) = response.split_once("\r\n\r\n")?;
    match &head[9..12] {
        "200" => Some(serde_json::from_str(body).unwrap()),
        "404" | "503" => None,
        other => panic!("{host} answered {other} to {path}"),
    }
}

fn fetch(host: &str, path: &str) -> Option<String> {
    let mut stream = TcpStream::connect(host).ok()?;
    stream.set_read_timeout(Some(Duration::from_secs(5))).unwrap();
    write!(stream, "GET {path} HTTP/1.0\r\nHost: {host}\r\n\r\n").ok()?;
    let mut response = String::new();
    stream.read_to_string(&mut response).ok()?;
    Some(response)
}
