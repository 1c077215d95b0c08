//! A web server with known content, and curl to fetch it through a client's proxies.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};

use crate::devnet::Node;

/// `GET /N` is answered with N known bytes, and a `POST` with its body's hash.
pub struct Origin {
    pub port: u16,
}

/// Which of a client's proxies to use, and how.
#[derive(Clone, Copy, Debug)]
pub enum Proxy {
    Socks,
    HttpConnect,
    HttpPlain,
}

impl Origin {
    /// More than the headers of any request and its answer.
    pub const HEADER_BYTES: u64 = 512;

    pub fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let port = listener.local_addr().unwrap().port();
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                std::thread::spawn(move || answer(stream));
            }
        });
        Self { port }
    }

    /// Downloads so many bytes, and checks each. It returns `size`.
    pub fn download(&self, client: &Node, proxy: Proxy, size: u64) -> u64 {
        self.try_download(client, proxy, size).unwrap()
    }

    /// Like [`Self::download`], for when failing is allowed. Wrong bytes never are.
    pub fn try_download(&self, client: &Node, proxy: Proxy, size: u64) -> Result<u64, String> {
        let body = self.curl(client, proxy, &format!("/{size}"), None)?;
        assert!(body == content(size), "a download came back wrong");
        Ok(size)
    }

    /// Uploads so many bytes, and checks that they arrived. It returns `size`.
    pub fn upload(&self, client: &Node, size: u64) -> u64 {
        let body = content(size);
        let hash = self.curl(client, Proxy::Socks, "/", Some(&body)).unwrap();
        assert_eq!(hash, blake3::hash(&body).as_bytes(), "an upload arrived wrong");
        size
    }

    fn curl(
        &self,
        client: &Node,
        proxy: Proxy,
        path: &str,
        body: Option<&[u8]>,
    ) -> Result<Vec<u8>, String> {
        let socks = client.socks.as_ref().unwrap();
        let http = client.http.as_ref().unwrap();
        let mut curl = Command::new("curl");
        curl.args(["-sSf", "--noproxy", "", "--max-time", "90"]);
        match proxy {
            Proxy::Socks => curl.args(["--socks5-hostname", socks]),
            Proxy::HttpConnect => curl.args(["--proxytunnel", "--proxy", http]),
            Proxy::HttpPlain => curl.args(["--proxy", http]),
        };
        if body.is_some() {
            curl.args(["-H", "Expect:", "--data-binary", "@-"]);
        }
        // By name, so that the relay has to resolve it.
        curl.arg(format!("http://localhost:{}{path}", self.port));
        let piped = curl.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut curl = piped.spawn().expect("the tests need curl");
        curl.stdin.take().unwrap().write_all(body.unwrap_or_default()).unwrap();
        let done = curl.wait_with_output().unwrap();
        match done.status.success() {
            true => Ok(done.stdout),
            false => Err(String::from_utf8_lossy(&done.stderr).into_owned()),
        }
    }
}

fn content(size: u64) -> Vec<u8> {
    let mut content = vec![0; size.try_into().unwrap()];
    blake3::Hasher::new().update(&size.to_le_bytes()).finalize_xof().fill(&mut content);
    content
}

fn answer(stream: TcpStream) -> io::Result<()> {
    let mut reader = BufReader::new(&stream);
    let lines = reader.by_ref().lines().map_while(Result::ok);
    let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
    let number = |prefix: &str| {
        let line = head.iter().find(|line| line.to_lowercase().starts_with(prefix))?;
        line[prefix.len()..].split_whitespace().next()?.parse::<u64>().ok()
    };
    let body = match number("content-length:") {
        Some(size) => {
            blake3::Hasher::new().update_reader(reader.take(size))?.finalize().as_bytes().to_vec()
        }
        None => content(number("get /").unwrap_or(0)),
    };
    let head = format!("HTTP/1.0 200 OK\r\nContent-Length: {}\r\n\r\n", body.len());
    (&stream).write_all(&[head.as_bytes(), &body].concat())
}
