//! Tollgate's client as a library for apps. `docs/guides/apps.md` has the steps, and `examples/` two programs.
//!
//! Every call blocks, so make them off an app's main thread.

#![cfg(any(target_os = "linux", target_os = "android"))]

mod error;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::str::FromStr;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::{MappedRwLockReadGuard, Mutex, RwLock, RwLockReadGuard};
use tokio::runtime::Runtime;
use tokio_util::sync::CancellationToken;
use tollgate_app::Embedded;
use tollgate_client::{Config, Hops, StopReason};
use tollgate_device::{GivenResolvers, Settings, Tuns};
use tollgate_protocol::Amount;
use tollgate_runtime::protect::{Protector, protect_with, resolve_with};

pub use crate::error::TollgateError;

uniffi::setup_scaffolding!("tollgate");

/// Keeps the client's own sockets out of the app's VPN.
#[uniffi::export(with_foreign)]
pub trait SocketProtector: Send + Sync {
    /// Is called with each new socket, on the client's thread, and must not call the client. If it returns
    /// false, the socket is not used.
    fn protect(&self, socket: i32) -> bool;
}

/// How to start.
#[derive(uniffi::Record)]
pub struct Options {
    /// A private folder, for the wallet's key and the client's data.
    pub folder: String,
    /// It is needed the first time.
    #[uniffi(default = None)]
    pub invitation: Option<String>,
    /// Restores a wallet from its 24 words.
    #[uniffi(default = None)]
    pub seed_phrase: Option<String>,
    /// Lets no relay see both who the user is and where she goes, at twice the price.
    #[uniffi(default = false)]
    pub two_hops: bool,
    /// Where a SOCKS5 proxy listens, such as `127.0.0.1:0`.
    #[uniffi(default = None)]
    pub socks: Option<String>,
    /// Any app on a phone can reach that proxy, and spend the credit, unless it has this.
    #[uniffi(default = None)]
    pub proxy_password: Option<String>,
    /// Allows two hops after a restore from the phrase, though the exit may have seen the user's address. Ask her first.
    #[uniffi(default = false)]
    pub accept_lost_dials: bool,
}

/// How to carry a TUN's packets.
#[derive(uniffi::Record)]
pub struct TunOptions {
    /// Domains and ranges of addresses that are reached directly.
    #[uniffi(default = [])]
    pub bypass: Vec<String>,
    /// The address of the network's own resolver, for bypassed names.
    #[uniffi(default = None)]
    pub local_resolver: Option<String>,
}

/// Credit that goes with an invitation.
#[derive(uniffi::Record)]
pub struct Gift {
    /// The app's name for this gift. However often it is asked for, it is made once.
    pub id: String,
    /// In units, which are bytes at the base price.
    pub amount: u64,
}

/// A running client.
#[derive(uniffi::Object)]
pub struct Tollgate {
    /// Until it is stopped, which frees its folder. Each call holds the lock for reading.
    running: RwLock<Option<Embedded>>,
    stopping: CancellationToken,
    tuns: Mutex<Tuns>,
    runtime: Runtime,
}

#[uniffi::export]
impl Tollgate {
    /// Returns once any gift has been taken. One protector serves the whole process.
    #[uniffi::constructor]
    pub fn new(
        options: Options,
        protector: Option<Arc<dyn SocketProtector>>,
    ) -> Result<Self, TollgateError> {
        let password = options.proxy_password.map(TryInto::try_into).transpose();
        let config = Config {
            invite: options.invitation.as_deref().map(parse).transpose()?,
            hops: if options.two_hops { Hops::Two } else { Hops::Auto },
            accept_lost_dials: options.accept_lost_dials,
            socks: options.socks.as_deref().map(parse::<SocketAddr>).transpose()?,
            proxy_password: password.map_err(TollgateError::bad_input)?,
            ..Config::default()
        };
        protect_with(protector.map(as_hook));
        Self::start(config.within(options.folder.as_ref()), options.seed_phrase.as_deref())
    }

    /// Carries a TUN's IP packets, in place of any earlier one's. It works on a copy of the descriptor, which
    /// it makes non-blocking. The app keeps its own, and closes it.
    pub fn carry(&self, tun: i32, options: TunOptions) -> Result<(), TollgateError> {
        let given_resolvers = GivenResolvers::default();
        given_resolvers.set(options.local_resolver.as_slice()).map_err(TollgateError::bad_input)?;
        let settings = Settings {
            bypass: options.bypass.iter().map(|rule| parse(rule)).collect::<Result<_, _>>()?,
            resolver: Config::default().resolver,
            given_resolvers,
        };
        if tun < 0 {
            return Err(TollgateError::bad_input("a descriptor is not negative"));
        }
        // SAFETY: it is borrowed only to be duplicated, which fails if the app has closed it.
        #[allow(unsafe_code, reason = "a descriptor crosses the boundary as a number")]
        let tun = unsafe { BorrowedFd::borrow_raw(tun) }.try_clone_to_owned();
        let tun = tun.map_err(TollgateError::bad_input)?;
        let client = self.running()?.client().clone();
        let _context = self.runtime.enter();
        self.tuns.lock().replace(client, tun, settings);
        Ok(())
    }

    /// Whether it has a TUN, which has not failed.
    pub fn is_carrying(&self) -> bool {
        self.tuns.lock().is_carrying()
    }

    /// Whether the network has moved to a new log. If so, stop this client and make another.
    pub fn needs_restart(&self) -> Result<bool, TollgateError> {
        let running = self.running()?;
        let client = running.client();
        Ok(client.wallet().network().leave(client.log()).now_or_never().is_some())
    }

    /// Where the SOCKS5 proxy listens, if there is one.
    pub fn socks_address(&self) -> Result<Option<String>, TollgateError> {
        Ok(self.running()?.client().addresses().socks.map(|address| address.to_string()))
    }

    /// The JSON of the program's `/v1/status`.
    pub fn status(&self) -> Result<String, TollgateError> {
        let _context = self.runtime.enter();
        let running = self.running()?;
        running.client().wallet().refresh_later();
        Ok(serde_json::to_string(&running.client().status()).map_err(anyhow::Error::from)?)
    }

    /// Takes a gift, or an invitation's gift and relays. It is safe to repeat.
    pub fn redeem(&self, link: String) -> Result<(), TollgateError> {
        self.wait(async |running| running.redeem(link).await)
    }

    /// Makes an invitation's link.
    pub fn invite(&self, gift: Option<Gift>) -> Result<String, TollgateError> {
        if gift.as_ref().is_some_and(|gift| gift.amount == 0) {
            return Err(TollgateError::bad_input("a gift needs an amount"));
        }
        let gift = gift.as_ref().map(|gift| (gift.id.as_str(), Amount(gift.amount)));
        Ok(self.wait(async |running| running.invite(gift).await)?.to_string())
    }

    /// Allows gifts on a network from before protocol version 3, as `tollgate wallet confirm-history` does.
    pub fn confirm_history(&self) -> Result<(), TollgateError> {
        self.wait(async |running| running.confirm_history().await)
    }

    /// The JSON of the program's `/v1/offers`.
    pub fn offers(&self) -> Result<String, TollgateError> {
        self.wait(async |running| to_json(running.customer()?.offers().await))
    }

    /// Orders credit from an exchange, and returns the JSON of the program's `/v1/buy`. The same id gives the same swap.
    pub fn buy(
        &self,
        id: String,
        amount: u64,
        exchange: String,
        refund_to: String,
    ) -> Result<String, TollgateError> {
        let choice =
            tollgate_swap::Choice { exchange: Some(parse(&exchange)?), ..Default::default() };
        let refund_to = parse(&refund_to)?;
        self.wait(async |running| {
            to_json(running.customer()?.buy(&id, Amount(amount), refund_to, choice).await)
        })
    }

    /// The JSON of the program's `/v1/swaps`.
    pub fn swaps(&self) -> Result<String, TollgateError> {
        Ok(to_json(self.running()?.customer()?.swaps())?)
    }

    /// The 24 words that are the whole wallet.
    pub fn seed_phrase(&self) -> Result<String, TollgateError> {
        Ok(self.running()?.seed_phrase()?)
    }

    /// Finishes uploads, pays what is owed, and hangs up. It fails if an upload was cut. A process that is killed instead loses no credit.
    pub fn stop(&self) -> Result<(), TollgateError> {
        self.stopping.cancel();
        let Some(running) = self.running.write().take() else { return Ok(()) };
        let stopped = self.runtime.block_on(async move {
            let report = running.client().stop_for(StopReason::Quit, std::future::pending()).await;
            let tuns = std::mem::take(&mut *self.tuns.lock());
            tuns.shutdown().await;
            resolve_with(None);
            report.wallet?;
            anyhow::Ok(report.uploads?)
        });
        Ok(stopped?)
    }
}

impl Tollgate {
    fn start(config: Config, phrase: Option<&str>) -> Result<Self, TollgateError> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let runtime = runtime.map_err(anyhow::Error::from)?;
        let running = runtime.block_on(Embedded::start(config, phrase))?;
        Ok(Self {
            running: RwLock::new(Some(running)),
            stopping: CancellationToken::new(),
            tuns: Mutex::default(),
            runtime,
        })
    }

    fn running(&self) -> anyhow::Result<MappedRwLockReadGuard<'_, Embedded>> {
        let running = RwLockReadGuard::try_map(self.running.read(), Option::as_ref);
        running.map_err(|_| anyhow::anyhow!("the client has been stopped"))
    }

    /// Carries out a call that waits for the network, unless a stop ends it.
    fn wait<T>(
        &self,
        call: impl AsyncFnOnce(&Embedded) -> anyhow::Result<T>,
    ) -> Result<T, TollgateError> {
        const CUT_OFF: &str = "the client was stopped before an answer came; this may still take effect, and is safe to repeat";
        let running = self.running()?;
        let outcome = self.runtime.block_on(self.stopping.run_until_cancelled(call(&running)));
        Ok(outcome.ok_or_else(|| TollgateError::Unreachable(CUT_OFF.into()))??)
    }
}

fn as_hook(protector: Arc<dyn SocketProtector>) -> Protector {
    Arc::new(move |socket| {
        let refusal = || std::io::Error::other("the app could not protect a socket");
        protector.protect(socket.as_raw_fd()).then_some(()).ok_or_else(refusal)
    })
}

fn to_json(
    result: Result<impl serde::Serialize, tollgate_swap::SwapError>,
) -> anyhow::Result<String> {
    Ok(serde_json::to_string(&result?)?)
}

fn parse<T: FromStr<Err: ToString>>(text: &str) -> Result<T, TollgateError> {
    text.parse().map_err(TollgateError::bad_input)
}
