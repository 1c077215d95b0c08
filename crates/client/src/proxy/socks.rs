//! SOCKS5 (RFC 1928): `CONNECT` and `UDP ASSOCIATE`, with the configured password, or else with any or none. The same port takes [SOCKS4](socks4).

use std::io;
use std::sync::Arc;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::time::timeout;
use tollgate_runtime::net::{self, TcpStream};
use tollgate_transport::{Denial, Target, TunnelError};

use super::address::{encode_address, read_address, read_counted};
use super::password::ProxyPassword;
use super::{Accepted, is_remote, socks4, udp};
use crate::dial::Dialer;
use crate::error::ConnectError;
use crate::timers;

const VERSION: u8 = 5;
const NO_AUTHENTICATION: u8 = 0;
const PASSWORD: u8 = 2;
const PASSWORD_VERSION: u8 = 1;
const NO_ACCEPTABLE_METHOD: u8 = 0xff;
const CONNECT: u8 = 1;
const UDP_ASSOCIATE: u8 = 3;
const LONGEST_REQUEST: usize = 512;

#[derive(Debug, PartialEq)]
#[allow(clippy::large_enum_variant, reason = "there is one for each connection, briefly")]
enum Request {
    Connect(Target),
    Associate,
    /// With its destination, if it is a `CONNECT`.
    Socks4(Option<Target>),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Reply {
    Succeeded = 0,
    Failure = 1,
    NotAllowed = 2,
    NetworkUnreachable = 3,
    HostUnreachable = 4,
    Refused = 5,
    TimedOut = 6,
    UnsupportedCommand = 7,
    UnsupportedAddress = 8,
}

pub(crate) async fn serve(application: TcpStream, dialer: Arc<Dialer>) -> io::Result<()> {
    let mut application = BufReader::with_capacity(LONGEST_REQUEST, application);
    let (target, is_socks4) =
        match timeout(timers::REQUEST, read_request(&mut application, dialer.password.as_ref()))
            .await??
        {
            Ok(Request::Associate) => return associate(application.into_inner(), dialer).await,
            Ok(Request::Connect(target)) => (target, false),
            Ok(Request::Socks4(Some(target))) => (target, true),
            Ok(Request::Socks4(None)) => return application.write_all(&socks4::REJECTED).await,
            Err(refusal) => return application.write_all(&refusal.encode()).await,
        };
    let granted: &[u8] = if is_socks4 { &socks4::GRANTED } else { &Reply::Succeeded.encode() };
    let early = application.buffer().to_vec();
    let mut application = application.into_inner();
    let accepted = match dialer.bypassed(&target, || is_remote(&application)) {
        Some(bypassed) => Accepted::bypassing(&dialer.tasks, &dialer, bypassed)
            .await
            .map_err(|error| Reply::to_direct(&error)),
        None => Accepted::new(&dialer, target).await.map_err(|error| Reply::to(&error)),
    };
    let refusal = match accepted {
        Ok(accepted) => return accepted.reply_and_carry(application, &early, granted).await,
        Err(refusal) => refusal,
    };
    let refusal: &[u8] = if is_socks4 { &socks4::REJECTED } else { &refusal.encode() };
    application.write_all(refusal).await
}

/// Where a SOCKS request wants to go, if it is one that the proxy would act on.
pub async fn socks_target(stream: &mut (impl AsyncRead + AsyncWrite + Unpin)) -> Option<Target> {
    match read_request(stream, None).await.ok()?.ok()? {
        Request::Connect(target) => Some(target),
        Request::Socks4(target) => target,
        Request::Associate => None,
    }
}

async fn read_request(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    password: Option<&ProxyPassword>,
) -> io::Result<Result<Request, Reply>> {
    match stream.read_u8().await? {
        VERSION => {}
        socks4::VERSION => {
            // It has no way to give a password.
            let target = socks4::read_request(stream).await?.filter(|_| password.is_none());
            return Ok(Ok(Request::Socks4(target)));
        }
        _ => return Err(io::ErrorKind::InvalidData.into()),
    }
    negotiate(stream, password).await?;

    let mut head = [0; 3];
    stream.read_exact(&mut head).await?;
    let Some((host, port)) = read_address(stream).await? else {
        return Ok(Err(Reply::UnsupportedAddress));
    };
    Ok(match head {
        [VERSION, CONNECT, _] => Ok(Request::Connect(Target::Host { host, port })),
        // The address says where the datagrams will come from, and most applications leave it zero.
        [VERSION, UDP_ASSOCIATE, _] => Ok(Request::Associate),
        _ => Err(Reply::UnsupportedCommand),
    })
}

/// Some applications offer only a password (RFC 1929) once they have been given one, so unless one is
/// required, any will do.
async fn negotiate(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    password: Option<&ProxyPassword>,
) -> io::Result<()> {
    let methods = read_counted(stream).await?;
    if password.is_none() && methods.contains(&NO_AUTHENTICATION) {
        return stream.write_all(&[VERSION, NO_AUTHENTICATION]).await;
    }
    if !methods.contains(&PASSWORD) {
        stream.write_all(&[VERSION, NO_ACCEPTABLE_METHOD]).await?;
        return Err(io::ErrorKind::Unsupported.into());
    }
    stream.write_all(&[VERSION, PASSWORD]).await?;
    if stream.read_u8().await? != PASSWORD_VERSION {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let _name = read_counted(stream).await?;
    let given = read_counted(stream).await?;
    if password.is_some_and(|password| !password.matches(&given)) {
        stream.write_all(&[PASSWORD_VERSION, Reply::Failure as u8]).await?;
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    stream.write_all(&[PASSWORD_VERSION, Reply::Succeeded as u8]).await
}

async fn associate(mut application: TcpStream, dialer: Arc<Dialer>) -> io::Result<()> {
    // Bypassed destinations need neither a path nor credit.
    let needs_path = dialer.bypass.lock().is_empty();
    if needs_path && let Err(error) = dialer.ready().await {
        return application.write_all(&Reply::to(&error).encode()).await;
    }
    let socket = net::bind_udp((application.local_addr()?.ip(), 0).into()).await?;
    let reply = [&[VERSION, Reply::Succeeded as u8, 0][..], &encode_address(socket.local_addr()?)];
    application.write_all(&reply.concat()).await?;
    udp::associate(application, socket, dialer).await
}

impl Reply {
    fn encode(self) -> [u8; 10] {
        [VERSION, self as u8, 0, 1, 0, 0, 0, 0, 0, 0]
    }

    fn to_direct(error: &io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::PermissionDenied => Self::NotAllowed,
            io::ErrorKind::ConnectionRefused => Self::Refused,
            io::ErrorKind::TimedOut => Self::TimedOut,
            _ => Self::HostUnreachable,
        }
    }

    fn to(error: &ConnectError) -> Self {
        match error {
            ConnectError::NoExit => Self::NotAllowed,
            ConnectError::Relay(TunnelError::Denied(denial)) => match denial {
                Denial::Forbidden => Self::NotAllowed,
                Denial::BadTarget | Denial::NoSuchHost => Self::HostUnreachable,
                Denial::Refused => Self::Refused,
                Denial::TimedOut => Self::TimedOut,
                _ => Self::Failure,
            },
            _ if error.is_empty_wallet() => Self::NotAllowed,
            _ => Self::NetworkUnreachable,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv6Addr;

    use super::*;

    async fn request(bytes: &[u8]) -> io::Result<Result<Request, Reply>> {
        read_request(&mut tokio::io::join([5, 2, 2, 0].chain(bytes), tokio::io::sink()), None).await
    }

    #[tokio::test]
    async fn every_kind_of_address_is_passed_on_unresolved() {
        let v6 = [&[5, 1, 0, 4][..], &Ipv6Addr::LOCALHOST.octets(), &[1, 187]].concat();
        for (bytes, host) in [
            (&b"\x05\x01\x00\x01\xc0\x00\x02\x01\x01\xbb"[..], "192.0.2.1"),
            (b"\x05\x01\x00\x03\x0bexample.org\x01\xbb", "example.org"),
            (&v6, "::1"),
        ] {
            assert_eq!(
                request(bytes).await.unwrap(),
                Ok(Request::Connect(Target::Host { host: host.into(), port: 443 }))
            );
        }
    }

    #[tokio::test]
    async fn an_application_that_offers_only_a_password_gets_through() {
        let sent = b"\x05\x01\x02\x01\x04user\x04word\x05\x03\x00\x01\0\0\0\0\0\0";
        let mut replies = Vec::new();
        let request = read_request(&mut tokio::io::join(&sent[..], &mut replies), None).await;
        assert_eq!((request.unwrap(), replies), (Ok(Request::Associate), vec![5, 2, 1, 0]));
    }

    #[tokio::test]
    async fn what_is_not_supported_gets_its_own_reply() {
        let bind = request(b"\x05\x02\x00\x01\0\0\0\0\0\0").await;
        assert_eq!(bind.unwrap(), Err(Reply::UnsupportedCommand));
        assert_eq!(request(b"\x05\x01\x00\x09").await.unwrap(), Err(Reply::UnsupportedAddress));
        assert!(request(b"\x05\x01\x00\x03\xffcut short").await.is_err());
    }
}
