//! The devnet's processes.

use std::fs::File;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};
use tollgate_protocol::PublicKey;

/// One node, as `devnet.json` lists it.
#[derive(Clone, Debug, Serialize)]
pub struct Node {
    pub role: &'static str,
    pub name: String,
    pub id: PublicKey,
    pub pid: Option<u32>,
    /// Starts it again, on the same ports.
    pub command: Vec<String>,
    pub data: PathBuf,
    pub log: PathBuf,
    pub api: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub socks: Option<SocketAddr>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub http: Option<SocketAddr>,
}

impl Node {
    /// Whether it answers its health check with a yes.
    pub async fn is_healthy(&self) -> bool {
        let ask = async {
            let host = self.api.trim_start_matches("http://");
            let mut stream = TcpStream::connect(host).await?;
            let mut status = [0; 12];
            stream
                .write_all(format!("GET /health HTTP/1.0\r\nHost: {host}\r\n\r\n").as_bytes())
                .await?;
            stream.read_exact(&mut status).await?;
            std::io::Result::Ok(status.ends_with(b"200"))
        };
        ask.await.unwrap_or(false)
    }
}

/// The nodes that have been started. Dropping it kills them.
#[derive(Default)]
pub struct Processes {
    nodes: Vec<Node>,
    /// `None` once it has been reported dead.
    children: Vec<Option<Child>>,
}

impl Processes {
    const TIME_TO_STOP: Duration = Duration::from_secs(4);

    pub fn start(&mut self, node: Node) -> anyhow::Result<()> {
        let child = Command::new(&node.command[0])
            .args(&node.command[1..])
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(File::create(&node.log)?)
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("cannot start {}", node.name))?;
        self.nodes.push(Node { pid: child.id(), ..node });
        self.children.push(Some(child));
        Ok(())
    }

    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// Waits for a node to die, and says which and how.
    pub async fn death(&mut self) -> String {
        loop {
            for (node, slot) in self.nodes.iter().zip(&mut self.children) {
                if let Some(Ok(Some(status))) = slot.as_mut().map(Child::try_wait) {
                    *slot = None;
                    return format!("{} died ({status}); see {}", node.name, node.log.display());
                }
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    /// Stops one role at a time, last started first, so that each can finish its business with the
    /// next.
    pub async fn stop(mut self) {
        let mut children = self.children.iter_mut().rev();
        for role in self.nodes.chunk_by(|a, b| a.role == b.role).rev() {
            let mut alive: Vec<_> = children.by_ref().take(role.len()).flatten().collect();
            for pid in alive.iter().filter_map(|child| Pid::from_raw(child.id()?.cast_signed())) {
                // It may have died already, which is as good.
                let _ = kill_process(pid, Signal::TERM);
            }
            let deadline = tokio::time::Instant::now() + Self::TIME_TO_STOP;
            for child in &mut alive {
                if tokio::time::timeout_at(deadline, child.wait()).await.is_err() {
                    let _ = child.kill().await;
                }
            }
        }
    }
}
