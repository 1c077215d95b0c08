//! Serves a [`Chain`] over a validator's TLS and HTTP/2, so that nodes reach it by their real code.

use std::io::Cursor;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsAcceptor;
use tollgate_protocol::rpc::{self, Request, RpcError};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{Challenge, Endpoint, IpPrefix};
use tollgate_runtime::net::{TcpListener, TcpStream};
use tollgate_uplink::tls;

use super::Chain;

impl Chain {
    /// How a network file names a chain that is served at this address.
    pub fn endpoint(address: SocketAddr) -> Endpoint {
        let id = Authority::validator_key().id();
        Endpoint { id, peers: String::new(), api: address.to_string() }
    }

    /// Answers whoever connects.
    pub fn serve(self: Arc<Self>, listener: TcpListener) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            let acceptor = tls::acceptor(self.network().id(), &Authority::validator_key());
            while let Ok((stream, from)) = listener.accept().await {
                tokio::spawn(self.clone().serve_connection(stream, acceptor.clone(), from.ip()));
            }
        })
    }

    async fn serve_connection(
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
            request => self.reply(request, from).await,
        };
        Ok(hyper::Response::new(rpc::encode(&reply).into()))
    }
}
