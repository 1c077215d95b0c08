//! An HTTP proxy: `CONNECT`, and plain requests for `http://` addresses.
//!
//! It rewrites heads, and leaves everything else to the pipe that SOCKS uses. An application's connection
//! carries one request, so that one meant for one site can never follow another to the wrong site.

mod content;
mod head;
mod plain;

use std::io;
use std::sync::Arc;

use http::StatusCode;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use tollgate_runtime::net::TcpStream;
use tollgate_transport::{Denial, Target, TunnelError};

use self::head::{Asked, HeadBuffer, Request};
use self::plain::Exchange;
use super::onward::Onward;
use super::password::ProxyPassword;
use super::pipe::Pipe;
use super::read_ahead::{ReadAhead, Waiting};
use super::upload::Opening;
use super::{Accepted, acknowledged_by, is_remote};
use crate::dial::Dialer;
use crate::direct::Bypassed;
use crate::early_data::EarlyData;
use crate::error::ConnectError;
use crate::timers;

const GRANTED: &[u8] = b"HTTP/1.1 200 OK\r\n\r\n";

/// The proxy's own answer to a request.
#[derive(Debug)]
struct Refusal(StatusCode, String);

pub(crate) fn serve(
    application: TcpStream,
    dialer: Arc<Dialer>,
) -> impl Future<Output = io::Result<()>> {
    // A plain request needs no reply first, so its application may have sent all and closed by now.
    let opening = Opening::from_listener(&dialer.tasks);
    answer(application, dialer, opening)
}

async fn answer(
    mut application: TcpStream,
    dialer: Arc<Dialer>,
    opening: Opening,
) -> io::Result<()> {
    let too_late = async {
        dialer.tasks.draining.cancelled().await;
        sleep(timers::UNREAD_UPLOAD).await;
    };
    let request = tokio::select! {
        biased;
        read = timeout(timers::REQUEST, read_request(&mut application, dialer.password.as_ref())) => read??,
        () = too_late => return Ok(()),
    };
    let opening = matches!(request, Ok((Asked::Plain(..), _))).then_some(opening);
    let bypassed = match &request {
        Ok((Asked::Tunnel(target) | Asked::Plain(target, _), _)) => {
            dialer.bypassed(target, || is_remote(&application))
        }
        Err(_) => None,
    };
    let outcome = match request {
        Ok((Asked::Tunnel(target), early)) => {
            let accepted = match bypassed {
                Some(bypassed) => Accepted::bypassing(&dialer.tasks, &dialer, bypassed)
                    .await
                    .map_err(|error| Refusal::direct(&error)),
                None => Accepted::new(&dialer, target).await.map_err(Refusal::from),
            };
            match accepted {
                Ok(accepted) => {
                    return accepted.reply_and_carry(application, &early, GRANTED).await;
                }
                Err(refusal) => Err(refusal),
            }
        }
        Ok((Asked::Plain(target, request), early)) => {
            forward(&mut application, &target, bypassed, request, early, &dialer, opening).await?
        }
        Err(refusal) => Err(refusal),
    };
    if let Err(refusal) = outcome {
        application.write_all(refusal.encode().as_bytes()).await?;
        application.shutdown().await?;
    }
    // Closing over unread bytes is a reset, which would discard the answer's unsent end (RFC 9112, 9.6).
    let mut nowhere = tokio::io::sink();
    let rest = tokio::io::copy(&mut application, &mut nowhere);
    timeout(timers::PAUSED_APPLICATION, rest).await?.map(drop)
}

/// What an application asks for, and the bytes that came behind that.
async fn read_request(
    application: &mut TcpStream,
    password: Option<&ProxyPassword>,
) -> io::Result<Result<(Asked, Vec<u8>), Refusal>> {
    let mut head = HeadBuffer::default();
    let mut chunk = Vec::with_capacity(4 << 10);
    while !head.is_too_long() {
        chunk.clear();
        if application.read_buf(&mut chunk).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let taken = head.push(&chunk);
        if head.is_whole() || !head.may_be_a_request() {
            return Ok(
                Asked::parse(head.bytes(), password).map(|asked| (asked, chunk.split_off(taken)))
            );
        }
    }
    let status = StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE;
    Ok(Err(Refusal(status, format!("a request's head may have {} bytes", HeadBuffer::LONGEST))))
}

/// Carries a plain request and its answer. A failure after the answer has begun is an error, and so a reset.
async fn forward(
    application: &mut TcpStream,
    target: &Target,
    bypassed: Option<Bypassed>,
    request: Request,
    early: Vec<u8>,
    dialer: &Dialer,
    opening: Option<Opening>,
) -> io::Result<Result<(), Refusal>> {
    application.reset_unless_shut_down()?;
    let waiting = Waiting::new(&early, &mut *application);
    let is_direct = bypassed.is_some();
    let connected = async {
        let _opening = opening;
        let mut nothing = EarlyData::new(tokio::io::empty());
        match bypassed {
            Some(bypassed) => match bypassed.connect(&dialer.direct_sites).await {
                Ok(site) => Ok(Onward::from(site)),
                Err(error) => Err(Refusal::direct(&error)),
            },
            None => Ok(dialer.dial(target, &mut nothing).await?.into()),
        }
    };
    let onward = match waiting.during(&dialer.tasks, connected).await {
        Ok(onward) => onward,
        Err(refusal) => return Ok(Err(refusal)),
    };
    let upload = onward.linger(&dialer.tasks);
    let mut exchange = Exchange::new(waiting.into_unread(&[]).then(application), request);
    let pipe = Pipe::new(ReadAhead::new(&[], &mut exchange), onward, Some(upload));
    match pipe.watching(|exchange| acknowledged_by(exchange.application())).carry(Ok(())).await {
        Err(error) if !exchange.is_answered() && is_direct => Ok(Err(Refusal::direct(&error))),
        Err(error) if !exchange.is_answered() => {
            Ok(Err(Refusal(StatusCode::BAD_GATEWAY, error.to_string())))
        }
        carried => carried.map(Ok),
    }
}

impl Refusal {
    fn direct(error: &io::Error) -> Self {
        let status = match error.kind() {
            io::ErrorKind::PermissionDenied => StatusCode::FORBIDDEN,
            io::ErrorKind::TimedOut => StatusCode::GATEWAY_TIMEOUT,
            _ => StatusCode::BAD_GATEWAY,
        };
        Self(
            status,
            format!("the site is on the bypass list, and was not reached directly: {error}"),
        )
    }

    fn bad_request(reason: impl ToString) -> Self {
        Self(StatusCode::BAD_REQUEST, reason.to_string())
    }

    fn encode(&self) -> String {
        let Self(status, reason) = self;
        let text = format!("Tollgate: {reason}\n");
        let length = text.len();
        let challenge = match *status {
            StatusCode::PROXY_AUTHENTICATION_REQUIRED => {
                "Proxy-Authenticate: Basic realm=\"Tollgate\", charset=\"UTF-8\"\r\n"
            }
            _ => "",
        };
        format!(
            "HTTP/1.1 {status}\r\n{challenge}Content-Type: text/plain\r\nContent-Length: {length}\r\nConnection: close\r\n\r\n{text}"
        )
    }
}

impl From<ConnectError> for Refusal {
    fn from(error: ConnectError) -> Self {
        let status = match &error {
            ConnectError::NoExit | ConnectError::Relay(TunnelError::Denied(Denial::Forbidden)) => {
                StatusCode::FORBIDDEN
            }
            ConnectError::Relay(TunnelError::Denied(Denial::TimedOut)) => {
                StatusCode::GATEWAY_TIMEOUT
            }
            ConnectError::Relay(_) => StatusCode::BAD_GATEWAY,
            _ if error.is_empty_wallet() => StatusCode::PAYMENT_REQUIRED,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self(status, error.to_string())
    }
}
