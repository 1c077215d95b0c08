//! A provider's node, which limits, prunes, lags or fails as a test tells it to.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

use parking_lot::Mutex;
use serde_json::{Value, json};
use tollgate_testkit::evm::Evm;

/// An HTTP status and a body.
pub type Answer = (u16, Value);
type Rule = Box<dyn FnMut(&Asked) -> Option<Answer> + Send>;

pub struct Proxy {
    pub url: String,
    rule: Arc<Mutex<Rule>>,
}

/// One call.
pub struct Asked {
    pub headers: Vec<String>,
    pub method: String,
    pub params: Value,
    upstream: String,
}

impl Proxy {
    pub fn start(evm: &Evm) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let proxy = Self { url, rule: Arc::new(Mutex::new(Box::new(|_| None))) };
        let rule = proxy.rule.clone();
        let upstream = evm.url().replace("http://", "");
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let (rule, upstream) = (rule.clone(), upstream.clone());
                std::thread::spawn(move || serve(stream, &rule, upstream));
            }
        });
        proxy
    }

    /// A call for which the rule gives `None` is passed on.
    pub fn set(&self, rule: impl FnMut(&Asked) -> Option<Answer> + Send + 'static) {
        *self.rule.lock() = Box::new(rule);
    }
}

impl Asked {
    /// The real node's answer to any call.
    pub fn ask(&self, method: &str, params: &Value) -> Value {
        let body = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
        let mut node = TcpStream::connect(&self.upstream).unwrap();
        node.write_all(message("POST / HTTP/1.0", &body).as_bytes()).unwrap();
        read_message(&node).unwrap().1
    }

    /// The block whose state it reads, unless that is the newest.
    pub fn old_state(&self) -> Option<&str> {
        let block = self.params[1].as_str().filter(|block| *block != "latest")?;
        (self.ask("eth_blockNumber", &json!([]))["result"] != block).then_some(block)
    }
}

pub fn refusal(status: u16, why: &str) -> Option<Answer> {
    Some((status, json!({ "error": { "code": -32000, "message": why } })))
}

pub fn outage() -> Option<Answer> {
    Some((503, json!("Service Unavailable")))
}

pub fn number(quantity: &Value) -> u128 {
    u128::from_str_radix(&quantity.as_str().unwrap()[2..], 16).unwrap()
}

fn serve(mut stream: TcpStream, rule: &Mutex<Rule>, upstream: String) -> Option<()> {
    let (headers, mut call) = read_message(&stream)?;
    let method = call["method"].as_str()?.into();
    let asked = Asked { headers, method, params: call["params"].take(), upstream };
    let ruled = rule.lock()(&asked);
    let (status, body) = ruled.unwrap_or_else(|| (200, asked.ask(&asked.method, &asked.params)));
    let head = format!("HTTP/1.1 {status} \r\nConnection: close");
    stream.write_all(message(&head, &body).as_bytes()).ok()
}

fn message(head: &str, body: &Value) -> String {
    let body = body.as_str().map_or_else(|| body.to_string(), String::from);
    let length = body.len();
    format!("{head}\r\nContent-Type: application/json\r\nContent-Length: {length}\r\n\r\n{body}")
}

fn read_message(stream: &TcpStream) -> Option<(Vec<String>, Value)> {
    let mut reader = BufReader::new(stream);
    let lines = reader.by_ref().lines().map_while(Result::ok);
    let headers = lines.take_while(|line| !line.is_empty()).collect();
    let body = serde_json::Deserializer::from_reader(reader).into_iter().next()?;
    Some((headers, body.ok()?))
}
