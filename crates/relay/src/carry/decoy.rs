//! What an unauthenticated peer finds: a web server with one dull page.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use h2::server::SendResponse;
use http::{Method, Request, Response, StatusCode, header};
use http_body_util::Full;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tollgate_protocol::SecretKey;
use tollgate_transport::Transport;

/// The page differs from relay to relay, so that no one string finds them all.
#[derive(Debug)]
pub(crate) struct Decoy {
    home: Bytes,
    server: &'static str,
}

impl Decoy {
    pub fn new(key: &SecretKey, home: Option<Vec<u8>>) -> Self {
        const SERVERS: [&str; 4] = ["nginx", "Apache", "Caddy", "lighttpd"];
        const TITLES: [&str; 6] = ["Home", "Welcome", "Index", "Status", "Files", "Hello"];
        const TEXTS: [&str; 6] = [
            "It works.",
            "Coming soon.",
            "Nothing here yet.",
            "OK",
            "Under construction",
            "Moved.",
        ];
        let [server, title, text, tag, margin, ..] = key.derive("tollgate/decoy/1", &());
        let pick = |choices: &[&'static str], by: u8| choices[usize::from(by) % choices.len()];
        let title = pick(&TITLES, title);
        let text = pick(&TEXTS, text);
        let tag = pick(&["h1", "h2", "p"], tag);
        let made = format!(
            "<!DOCTYPE html>\n<html>\n<head><title>{title}</title></head>\n\
             <body style=\"margin:{margin}px\"><{tag}>{text}</{tag}></body>\n</html>\n"
        );
        Self { home: home.unwrap_or(made.into_bytes()).into(), server: pick(&SERVERS, server) }
    }

    /// Serves a connection that did not ask for HTTP/2.
    pub async fn serve_http1(&self, stream: impl Transport) {
        let service = service_fn(|request| {
            std::future::ready(Ok::<_, Infallible>(self.answer(&request).map(Full::new)))
        });
        let mut server = http1::Builder::new();
        server.timer(TokioTimer::new()).header_read_timeout(Duration::from_secs(60));
        server.title_case_headers(true).max_buf_size(16 << 10);
        let _ = server.serve_connection(TokioIo::new(stream), service).await;
    }

    /// Answers an HTTP/2 request that lacks the relay's secret.
    pub fn serve_http2<Body>(&self, request: &Request<Body>, respond: &mut SendResponse<Bytes>) {
        let (head, body) = self.answer(request).into_parts();
        let is_bare = request.method() == Method::HEAD;
        if let Ok(mut stream) = respond.send_response(Response::from_parts(head, ()), is_bare)
            && !is_bare
        {
            let _ = stream.send_data(body, true);
        }
    }

    fn answer<Body>(&self, request: &Request<Body>) -> Response<Bytes> {
        let status = match (request.method(), request.uri().path()) {
            (&Method::GET | &Method::HEAD, "/" | "/index.html") => StatusCode::OK,
            (&Method::GET | &Method::HEAD | &Method::POST, _) => StatusCode::NOT_FOUND,
            _ => StatusCode::METHOD_NOT_ALLOWED,
        };
        let body = match status {
            StatusCode::OK => self.home.clone(),
            _ => format!("<html><body><h1>{status}</h1></body></html>\n").into(),
        };
        let date =
            crate::hours::now().timestamp().strftime("%a, %d %b %Y %H:%M:%S GMT").to_string();
        Response::builder()
            .status(status)
            .header(header::SERVER, self.server)
            .header(header::DATE, date)
            .header(header::CONTENT_TYPE, "text/html")
            .header(header::CONTENT_LENGTH, body.len())
            .body(body)
            .expect("every header is made here")
    }
}
