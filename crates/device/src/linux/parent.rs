//! The app that has started this program, and gives it TUNs and resolvers over a Unix socket.
//!
//! `docs/guides/apps.md` has the messages.

use std::fs::File;
use std::io::{self, BufRead, BufReader, IoSliceMut, Read};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::fs::FileTypeExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;

use nix::sys::signal::{Signal, kill};
use nix::sys::socket::{ControlMessageOwned, MsgFlags, getsockopt, recvmsg, sockopt};
use nix::unistd::{Pid, geteuid};
use serde::Deserialize;
use tokio::sync::watch;
use tollgate_client::Client;

use crate::device::Settings;
use crate::dns::{GivenResolvers, Resolvers};
use crate::tuns::Tuns;

const LONGEST_LINE: usize = 4096;
/// The most that Linux passes in one message, so that none is ever cut off.
const MAX_DESCRIPTORS: usize = 253;

/// It outlives each run of the client, since the app is not told of a restart of the network.
pub struct Parent {
    settings: Settings,
    newest: watch::Receiver<Option<OwnedFd>>,
    tuns: Tuns,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Message {
    resolvers: Vec<String>,
}

/// Reads the socket's bytes, and publishes the descriptors that come with them.
struct Receiver {
    socket: UnixStream,
    newest: watch::Sender<Option<OwnedFd>>,
}

impl Parent {
    /// Connects to the app. When the app closes the socket or dies, this process sends itself SIGTERM.
    pub fn connect(path: &Path, settings: Settings) -> io::Result<Self> {
        let socket = UnixStream::connect(path)?;
        // Whoever gives the TUN spends the credit.
        let listener = getsockopt(&socket, sockopt::PeerCredentials)?.uid();
        if listener != 0 && listener != geteuid().as_raw() {
            let why = format!("another user ({listener}) listens on it");
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, why));
        }
        // A mirror's name may be needed in order to join.
        Resolvers::install(settings.clone());
        let (sender, newest) = watch::channel(None);
        let receiver = Receiver { socket, newest: sender };
        let resolvers = settings.given_resolvers.clone();
        std::thread::Builder::new().spawn(move || {
            match obey(receiver, &resolvers) {
                Ok(()) => tracing::info!("the app has closed its socket"),
                Err(error) => tracing::warn!("the app's socket has failed: {error}"),
            }
            kill(Pid::this(), Signal::SIGTERM).ok();
        })?;
        Ok(Self { settings, newest, tuns: Tuns::default() })
    }

    /// Hands the newest TUN to this client, and says whether the app has given one yet.
    pub fn carry(&mut self, client: &Arc<Client>) -> io::Result<bool> {
        let newest = self.newest.borrow_and_update();
        let Some(tun) = newest.as_ref() else { return Ok(false) };
        self.tuns.replace(client.clone(), tun.try_clone()?, self.settings.clone());
        Ok(true)
    }

    /// Waits until the app gives another TUN or the one in use fails, and says whether one is carried then.
    pub async fn follow(&mut self, client: &Arc<Client>) -> io::Result<bool> {
        tokio::select! {
            biased;
            Ok(()) = self.newest.changed() => self.carry(client),
            error = self.tuns.failure() => {
                tracing::warn!("the TUN has failed, so nothing is carried until the app gives another: {error}");
                Ok(false)
            }
        }
    }
}

/// Takes each line until the socket is closed. One that cannot be read changes nothing.
fn obey(socket: impl Read, resolvers: &GivenResolvers) -> io::Result<()> {
    let mut lines = BufReader::new(socket);
    loop {
        let mut line = Vec::new();
        if lines.by_ref().take(LONGEST_LINE as u64 + 1).read_until(b'\n', &mut line)? == 0 {
            return Ok(());
        }
        let taken = if line.len() > LONGEST_LINE {
            if !line.ends_with(b"\n") {
                lines.skip_until(b'\n')?;
            }
            Err(io::Error::other(format!("it is over {LONGEST_LINE} bytes")))
        } else if line.trim_ascii().is_empty() {
            Ok(())
        } else {
            let message = serde_json::from_slice(&line).map_err(io::Error::from);
            message.and_then(|message: Message| resolvers.set(&message.resolvers))
        };
        if let Err(error) = taken {
            tracing::warn!("a line from the app was ignored: {error}");
        }
    }
}

impl Read for Receiver {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut parts = [IoSliceMut::new(buffer)];
        let mut control = nix::cmsg_space!([RawFd; MAX_DESCRIPTORS]);
        let socket = self.socket.as_raw_fd();
        let flags = MsgFlags::MSG_CMSG_CLOEXEC;
        let received = recvmsg::<()>(socket, &mut parts, Some(&mut control), flags)?;
        for message in received.cmsgs()? {
            let ControlMessageOwned::ScmRights(descriptors) = message else { continue };
            for descriptor in descriptors {
                // SAFETY: the kernel has just opened it for this process, and nothing else knows its number.
                #[allow(unsafe_code, reason = "a descriptor arrives as a number")]
                let file = unsafe { File::from_raw_fd(descriptor) };
                if file.metadata().is_ok_and(|found| found.file_type().is_char_device()) {
                    self.newest.send_replace(Some(file.into()));
                } else {
                    tracing::warn!("a descriptor from the app was ignored, since it is not a TUN");
                }
            }
        }
        Ok(received.bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_that_cannot_be_read_leaves_the_resolvers_and_the_next_line_alone() {
        let first = r#"{"resolvers": ["192.0.2.1", "fe80::1%7"]}"#;
        let hidden = " ".repeat(LONGEST_LINE + 1) + r#"{"resolvers": []}"#;
        let just_over = " ".repeat(LONGEST_LINE);
        let half_good = r#"{"resolvers": ["192.0.2.2", "router"]}"#;
        for bad in ["", "\r", "{}", "nonsense", half_good, &hidden, &just_over] {
            for lines in [format!("{first}\r\n{bad}\n"), format!("{bad}\n{first}\n")] {
                let resolvers = GivenResolvers::default();
                obey(lines.as_bytes(), &resolvers).unwrap();
                let expected = ["192.0.2.1:53", "[fe80::1%7]:53"].map(|it| it.parse().unwrap());
                assert_eq!(resolvers.get(), expected, "{bad}");
            }
        }
    }
}
