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
use super::password::ProxyPassword;
use super::read_ahead::Waiting;
use super::upload::Opening;
use super::uploads::Uploads;
use super::{Accepted, deadlock, is_remote, pipe, reply_and_copy};
use crate::dial::Dialer;
use crate::direct::{self, Bypassed};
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
    let outcome = match (request, bypassed) {
        (Ok((Asked::Tunnel(target), early)), None) => match Accepted::new(&dialer, target).await {
            Ok(accepted) => return accepted.reply_and_carry(application, &early, GRANTED).await,
            Err(error) => Err(error.into()),
        },
        (Ok((Asked::Tunnel(_), early)), Some(bypassed)) => match bypassed.connect().await {
            Ok(site) => return reply_and_copy(application, &early, GRANTED, site, &dialer).await,
            Err(error) => Err(Refusal::direct(&error)),
        },
        (Ok((Asked::Plain(target, request), early)), None) => {
            forward(&mut application, &target, request, early, &dialer, opening).await?
        }
        (Ok((Asked::Plain(_, request), early)), Some(bypassed)) => {
            forward_directly(&mut application, bypassed, request, early, &dialer, opening).await?
        }
        (Err(refusal), _) => Err(refusal),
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
    request: Request,
    early: Vec<u8>,
    dialer: &Dialer,
    opening: Option<Opening>,
) -> io::Result<Result<(), Refusal>> {
    application.reset_unless_shut_down()?;
    let waiting = Waiting::new(&early, &mut *application);
    let connected = async {
        let _opening = opening;
        let mut nothing = EarlyData::new(tokio::io::empty());
        let mut connection = dialer.dial(target, &mut nothing).await?;
        let upload = connection.linger(&dialer.tasks);
        Ok::<_, ConnectError>((connection, upload))
    };
    let (connection, upload) = match waiting.during(&dialer.tasks, connected).await {
        Ok(connected) => connected,
        Err(error) => return Ok(Err(error.into())),
    };
    let early = waiting.into_unread()?;
    let mut exchange = Exchange::new(application, request, early);
    let taken = |exchange: &&mut Exchange<'_>| deadlock::taken_by(exchange.application());
    match pipe::carry(&mut exchange, taken, Some(upload), connection, &[], &[]).await {
        Err(error) if !exchange.is_answered() => {
            Ok(Err(Refusal(StatusCode::BAD_GATEWAY, error.to_string())))
        }
        carried => carried.map(Ok),
    }
}

/// The same for a site on the bypass list.
async fn forward_directly(
    application: &mut TcpStream,
    bypassed: Bypassed,
    request: Request,
    early: Vec<u8>,
    dialer: &Arc<Dialer>,
    opening: Option<Opening>,
) -> io::Result<Result<(), Refusal>> {
    application.reset_unless_shut_down()?;
    let site = match bypassed.connect().await {
        Ok(site) => site,
        Err(error) => return Ok(Err(Refusal::direct(&error))),
    };
    drop(opening);
    let mut exchange = Exchange::new(application, request, early);
    match direct::copy(&mut exchange, site, &Uploads::all(dialer), timers::PAUSED_APPLICATION).await
    {
        Err(error) if !exchange.is_answered() => Ok(Err(Refusal::direct(&error))),
        copied => copied.map(Ok),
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
