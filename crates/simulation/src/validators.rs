//! One machine that plays all the validators: a [`Chain`] behind their TLS and HTTP/2.

use std::io::Cursor;
use std::net::IpAddr;
use std::sync::Arc;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsAcceptor;
use tollgate_ledger::Event;
use tollgate_protocol::rpc::{self, Request, RpcError};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{Challenge, Endpoint, IpPrefix, Network};
use tollgate_runtime::net::{TcpListener, TcpStream};
use tollgate_testkit::{Chain, Pace};
use tollgate_uplink::tls;

use crate::bugs::Bug;
use crate::check::SharedRecord;

const PORT: u16 = 7000;

pub struct Validators {
    pub chain: Arc<Chain>,
}

impl Validators {
    pub fn new(authority: Authority, record: SharedRecord, bug: Option<Bug>) -> Arc<Self> {
        let chain = Chain::new(authority, Pace::Batched);
        chain.observe(move |ledger, transactions, executed| {
            record.lock().handle_block(ledger, transactions, executed);
            for event in &mut executed.events {
                let Event::Settled(tables) = event else { continue };
                if bug == Some(Bug::LedgerCountsTwice) {
                    tables.payouts.iter_mut().for_each(|row| row.signed_bytes.0 *= 2);
                }
                record.lock().handle_settlement(tables);
            }
        });
        Arc::new(Self { chain })
    }

    pub fn network(&self) -> &Network {
        self.chain.network()
    }

    /// Where they are, given their machine's address.
    pub fn endpoint(&self, address: IpAddr) -> Endpoint {
        let id = Authority::validator_key().id();
        Endpoint { id, peers: String::new(), api: format!("{address}:{PORT}") }
    }

    pub async fn run(self: Arc<Self>) {
        let listener = TcpListener::bind(([0; 4], PORT).into()).expect("the port is free");
        let acceptor = tls::acceptor(self.network().id(), &Authority::validator_key());
        let serving = async {
            while let Ok((stream, from)) = listener.accept().await {
                tokio::spawn(self.clone().serve(stream, acceptor.clone(), from.ip()));
            }
        };
        tokio::join!(self.chain.run(), serving);
    }

    async fn serve(
        self: Arc<Self>,
        mut stream: TcpStream,
        acceptor: TlsAcceptor,
        from: IpAddr,
    ) -> anyhow::Result<()> {
        let mut first = [stream.read_u8().await?];
        if first == [Challenge::ASK] {
            let free = Challenge { seed: 0, hashes: 1 };
            stream.write_all(&tollgate_protocol::codec::encode(&free)).await?;
            stream.read_u64().await?;
            first = [stream.read_u8().await?];
        }
        let (reader, writer) = tokio::io::split(stream);
        let stream = tokio::io::join(Cursor::new(first).chain(reader), writer);
        let stream = TokioIo::new(acceptor.accept(stream).await?);
        let service = service_fn(|request| self.clone().respond(request, from));
        let mut server = http2::Builder::new(TokioExecutor::new());
        // The date would come from the real clock.
        Ok(server.auto_date_header(false).serve_connection(stream, service).await?)
    }

    async fn respond(
        self: Arc<Self>,
        request: hyper::Request<Incoming>,
        from: IpAddr,
    ) -> anyhow::Result<hyper::Response<Full<Bytes>>> {
        let request = rpc::decode_request(&request.into_body().collect().await?.to_bytes())?;
        let reply = match request {
            Request::Announce(it) if !it.unverified().may_come_from(IpPrefix::of(from)) => {
                Err(RpcError::NotFound)
            }
            request => self.chain.reply(request, from).await,
        };
        Ok(hyper::Response::new(rpc::encode(&reply).into()))
    }
}
