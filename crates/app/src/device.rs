//! Sends the whole device through the client, from its start (`--tun`), by the page's switch, or by the TUNs
//! that an app gives (`--app`).

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tollgate_client::{Client, Config};
use tollgate_platform::files::{self, FileError, Problem};
use tollgate_protocol::HostRule;

#[cfg(target_os = "linux")]
use self::linux::{Cover, Parent, call_parent};
#[cfg(not(target_os = "linux"))]
use self::unsupported::{Cover, Parent, call_parent};
use crate::bypass_choice::BypassChoice;

/// How to get back online after a client has ended with its TUN on.
pub(crate) const WAY_BACK: &str = "start it again, or run: sudo tollgate client --go-direct";
/// In the data folder. It is there while the switch is on.
const SWITCH_FILE: &str = "tun";
const SWITCH_FORMAT: u32 = 2;
/// It had its own copy of the bypass list.
const LISTING_SWITCH_FORMAT: u32 = 1;

type Request = (Change, oneshot::Sender<anyhow::Result<Setting>>);

/// What is asked of the switch. It is also the body of `POST /v1/tun`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Change {
    pub enabled: bool,
    /// Without it, the list stays as the requests before this one leave it.
    pub bypass: Option<Vec<HostRule>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub(crate) struct Setting {
    pub enabled: bool,
    pub bypass: Vec<HostRule>,
}

/// Why the switch did not move, where the user can tell what to do about it.
#[derive(Debug, thiserror::Error)]
#[allow(dead_code, reason = "each platform makes only some")]
pub(crate) enum SwitchError {
    #[error("only Linux can have its whole device covered; use the proxies here")]
    Unsupported,
    #[error(transparent)]
    NotRoot(anyhow::Error),
    #[error(transparent)]
    InUse(anyhow::Error),
    #[error(transparent)]
    SearchesFirst(anyhow::Error),
    // Replacing the routes would let traffic out directly for a moment.
    #[error("the TUN is on with another bypass list; turn it off first")]
    OtherBypass,
    #[error("the app that started this client turns the TUN on and off")]
    InApp,
}

/// Owns the TUN. It outlives each run of the client, so that nothing leaks between them.
pub(crate) struct Device {
    cover: Option<Cover>,
    carrying: Option<Carrying>,
    /// The app that owns the TUN and the routes, in place of those two.
    parent: Option<Parent>,
    /// Programs have been using the TUN, in this run or in one that crashed.
    is_relied_on: bool,
    choice: BypassChoice,
    switch: Switch,
    requests: mpsc::Receiver<Request>,
}

struct Carrying {
    task: AbortOnDropHandle<std::io::Result<()>>,
    stop: CancellationToken,
}

/// The page's handle on a [`Device`].
#[derive(Clone)]
pub(crate) struct Switch {
    setting: watch::Sender<Setting>,
    requests: mpsc::Sender<Request>,
    is_in_app: bool,
}

impl Device {
    /// Call it before the client's first socket. If the TUN is to be on, the machine is offline until [`Self::carry`].
    pub fn prepare(config: &Config) -> anyhow::Result<Self> {
        Cover::exempt_own_sockets();
        let is_relied_on = Cover::is_abandoned();
        Self::cover(config, is_relied_on).inspect_err(|_| {
            if is_relied_on {
                tracing::warn!("an earlier client has left this machine offline; {WAY_BACK}");
            }
        })
    }

    /// Takes its TUNs from the app that listens on this socket, and changes nothing on the machine.
    pub fn in_app(socket: &Path, config: &Config) -> anyhow::Result<Self> {
        let parent = call_parent(socket, config)
            .with_context(|| format!("the app's socket {} cannot be used", socket.display()))?;
        let setting = watch::Sender::new(Setting { enabled: false, bypass: config.bypass.clone() });
        let (sender, requests) = mpsc::channel(1);
        let switch = Switch { setting, requests: sender, is_in_app: true };
        let parent = Some(parent);
        let choice = BypassChoice::load(&config.data, &config.bypass)?;
        Ok(Self {
            cover: None,
            carrying: None,
            parent,
            is_relied_on: false,
            choice,
            switch,
            requests,
        })
    }

    /// Puts a machine back online, without Tollgate, after a client has ended with its TUN on.
    pub fn go_direct() -> anyhow::Result<()> {
        Cover::release_abandoned()
    }

    fn cover(config: &Config, is_relied_on: bool) -> anyhow::Result<Self> {
        let mut choice = BypassChoice::load(&config.data, &config.bypass)?;
        let file = config.data.join(SWITCH_FILE);
        let left_on =
            || format!("Whole device was left on (to start without it, delete {})", file.display());
        let is_left_on = load_switch(&file, &mut choice)
            .or_else(|error| if config.tun { Ok(false) } else { Err(error) })
            .with_context(left_on)?;
        let enabled = config.tun || is_relied_on || is_left_on;
        let setting = Setting { enabled, bypass: choice.list().into() };
        let mut cover = enabled.then(|| Cover::prepare(config, &setting.bypass)).transpose();
        if is_left_on && !config.tun {
            cover = cover.with_context(left_on);
        }
        let (sender, requests) = mpsc::channel(1);
        let switch =
            Switch { setting: watch::Sender::new(setting), requests: sender, is_in_app: false };
        Ok(Self {
            cover: cover?,
            carrying: None,
            parent: None,
            is_relied_on,
            choice,
            switch,
            requests,
        })
    }

    /// Opens the machine after a clean stop that `was_requested`. A start that has failed leaves it as it was found.
    pub fn close(self, outcome: anyhow::Result<()>, was_requested: bool) -> anyhow::Result<()> {
        match self.cover {
            Some(_) if outcome.is_ok() && !was_requested => anyhow::bail!(
                "nobody asked the client to stop, so this machine stays offline; {WAY_BACK}"
            ),
            Some(_) if outcome.is_err() && self.is_relied_on => {
                tracing::warn!("the client has failed, so this machine stays offline; {WAY_BACK}");
                outcome
            }
            Some(cover) => outcome.and(cover.release()),
            None => outcome,
        }
    }

    pub fn switch(&self) -> Switch {
        self.switch.clone()
    }

    /// Hands the packets to this client, if the TUN is on.
    pub fn carry(&mut self, client: &Arc<Client>) -> anyhow::Result<()> {
        self.choice.save()?;
        if let Some(parent) = &mut self.parent {
            self.switch.show(parent.carry(client)?);
        }
        self.carrying = self.cover.as_mut().map(|cover| cover.carry(client.clone())).transpose()?;
        self.is_relied_on = true;
        Ok(())
    }

    /// Obeys the switch. It ends only if the interface is lost.
    pub async fn run(&mut self, client: &Arc<Client>, config: &Config) -> anyhow::Result<()> {
        loop {
            tokio::select! {
                Some(lost) = async { (&mut self.carrying.as_mut()?.task).await.ok() } => {
                    return lost.context("the device is no longer covered, since its interface failed");
                }
                Some(is_on) = async { Some(self.parent.as_mut()?.follow(client).await) } => {
                    self.switch.show(is_on?);
                }
                Some((change, outcome)) = self.requests.recv() => {
                    outcome.send(self.apply(change, client, config).await).ok();
                }
            }
        }
    }

    async fn apply(
        &mut self,
        Change { enabled, bypass }: Change,
        client: &Arc<Client>,
        config: &Config,
    ) -> anyhow::Result<Setting> {
        let before = self.switch.setting();
        let setting = Setting { enabled, bypass: bypass.unwrap_or_else(|| before.bypass.clone()) };
        let file = config.data.join(SWITCH_FILE);
        if !setting.enabled {
            remove_switch(&file)?;
            // Uploads end, and applications get their resets, while the routes are still there.
            if let Some(Carrying { task, stop }) = &mut self.carrying {
                stop.cancel();
                task.await.ok();
            }
            self.carrying = None;
            self.cover.take().map(Cover::release).transpose()?;
        } else if self.cover.is_none() {
            let mut cover = Cover::prepare(config, &setting.bypass)?;
            // The list goes first, so that a crash cannot leave the switch on with the old one.
            self.choice.set(&setting.bypass);
            let saved = self.choice.save().and_then(|()| save_switch(&file));
            match saved.and_then(|()| cover.carry(client.clone())) {
                Ok(carrying) => self.carrying = Some(carrying),
                Err(error) => {
                    self.choice.set(&before.bypass);
                    let undone = cover.release().and(remove_switch(&file));
                    self.choice.save().ok();
                    return undone.and(Err(error));
                }
            }
            self.cover = Some(cover);
        } else if setting == before {
            save_switch(&file)?;
        } else {
            return Err(SwitchError::OtherBypass.into());
        }
        client.set_bypass(tollgate_client::Bypass::new(&setting.bypass));
        self.switch.setting.send_replace(setting.clone());
        self.choice.set(&setting.bypass);
        self.choice
            .save()
            .context("the bypass list is in force, and will not outlast a restart")?;
        Ok(setting)
    }
}

/// Whether the switch was left on.
fn load_switch(file: &Path, choice: &mut BypassChoice) -> anyhow::Result<bool> {
    match files::load::<()>(file, SWITCH_FORMAT) {
        Err(FileError {
            problem: Problem::Format { found: LISTING_SWITCH_FORMAT, .. }, ..
        }) => {
            choice.narrow_to(files::load(file, LISTING_SWITCH_FORMAT)?.unwrap_or_default());
            Ok(true)
        }
        saved => Ok(saved?.is_some()),
    }
}

fn save_switch(file: &Path) -> anyhow::Result<()> {
    Ok(files::save(file, SWITCH_FORMAT, &())?)
}

fn remove_switch(file: &Path) -> anyhow::Result<()> {
    match std::fs::remove_file(file).map_err(FileError::at(file)) {
        Err(error) if !error.is_missing() => Err(error.into()),
        _ => Ok(()),
    }
}

impl Switch {
    pub fn setting(&self) -> Setting {
        self.setting.borrow().clone()
    }

    /// Whether an app has the TUN. Other users of the device are then served nothing.
    pub fn is_in_app(&self) -> bool {
        self.is_in_app
    }

    fn show(&self, is_on: bool) {
        self.setting.send_modify(|setting| setting.enabled = is_on);
    }

    /// Returns once the routes have changed. After an error they are as they were.
    pub async fn set(&self, change: Change) -> anyhow::Result<Setting> {
        anyhow::ensure!(!self.is_in_app, SwitchError::InApp);
        let (sender, outcome) = oneshot::channel();
        self.requests.send((change, sender)).await.ok();
        outcome.await.context("the client is stopping")?
    }
}

#[cfg(target_os = "linux")]
mod linux {
    use std::path::Path;
    use std::sync::Arc;

    use tollgate_client::{Client, Config};
    pub(super) use tollgate_device::Parent;
    use tollgate_device::{GivenResolvers, Interface, Settings, SetupError};
    use tollgate_protocol::HostRule;

    use super::{AbortOnDropHandle, CancellationToken, Carrying, SwitchError};

    pub(super) fn call_parent(socket: &Path, config: &Config) -> anyhow::Result<Parent> {
        Ok(Parent::connect(socket, settings(config, &config.bypass))?)
    }

    fn settings(config: &Config, bypass: &[HostRule]) -> Settings {
        let given_resolvers = GivenResolvers::default();
        Settings { bypass: bypass.to_vec(), resolver: config.resolver, given_resolvers }
    }

    /// Dropping it leaves the machine offline.
    pub(super) struct Cover {
        interface: Interface,
        settings: Settings,
    }

    impl Cover {
        pub fn exempt_own_sockets() {
            Interface::exempt_own_sockets();
        }

        pub fn is_abandoned() -> bool {
            Interface::is_abandoned()
        }

        pub fn release_abandoned() -> anyhow::Result<()> {
            Interface::release_abandoned().map_err(|error| match error {
                SetupError::NotRoot => anyhow::anyhow!("only root can do that: use sudo"),
                SetupError::InUse => anyhow::anyhow!(
                    "a client is covering this machine; stop it, or turn Whole device off on its page"
                ),
                _ => error.into(),
            })
        }

        pub fn release(self) -> anyhow::Result<()> {
            Ok(self.interface.release()?)
        }

        pub fn prepare(config: &Config, bypass: &[HostRule]) -> anyhow::Result<Self> {
            let settings = settings(config, bypass);
            let interface = Interface::open(&settings).map_err(|error| match error {
                SetupError::NotRoot => SwitchError::NotRoot(error.into()).into(),
                SetupError::InUse => SwitchError::InUse(error.into()).into(),
                SetupError::SearchesFirst => SwitchError::SearchesFirst(error.into()).into(),
                _ => anyhow::Error::from(error),
            })?;
            Ok(Self { interface, settings })
        }

        /// Starts to carry its packets. Unless it is stopped, the task ends only if the interface is lost.
        pub fn carry(&mut self, client: Arc<Client>) -> anyhow::Result<Carrying> {
            let tun = self.interface.capture()?;
            let stop = CancellationToken::new();
            let carrying = tollgate_device::carry_until(
                client,
                tun,
                self.settings.clone(),
                stop.clone().cancelled_owned(),
            );
            Ok(Carrying { task: AbortOnDropHandle::new(tokio::spawn(carrying)), stop })
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod unsupported {
    use std::sync::Arc;

    use tollgate_client::{Client, Config};
    use tollgate_protocol::HostRule;

    pub(super) enum Cover {}
    pub(super) enum Parent {}

    pub(super) fn call_parent(_: &std::path::Path, _: &Config) -> anyhow::Result<Parent> {
        Err(super::SwitchError::Unsupported.into())
    }

    impl Parent {
        pub fn carry(&mut self, _: &Arc<Client>) -> std::io::Result<bool> {
            match *self {}
        }

        pub async fn follow(&mut self, _: &Arc<Client>) -> std::io::Result<bool> {
            match *self {}
        }
    }

    impl Cover {
        pub fn exempt_own_sockets() {}

        pub fn is_abandoned() -> bool {
            false
        }

        pub fn release_abandoned() -> anyhow::Result<()> {
            Err(super::SwitchError::Unsupported.into())
        }

        pub fn release(self) -> anyhow::Result<()> {
            match self {}
        }

        pub fn prepare(_: &Config, _: &[HostRule]) -> anyhow::Result<Self> {
            Err(super::SwitchError::Unsupported.into())
        }

        pub fn carry(&mut self, _: Arc<Client>) -> anyhow::Result<super::Carrying> {
            match *self {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_switchs_list_sends_nothing_directly_that_the_settings_or_the_page_have_dropped() {
        let data = tempfile::tempdir().unwrap();
        let file = data.path().join(SWITCH_FILE);
        files::save(&file, LISTING_SWITCH_FORMAT, &vec!["kept.example", "deleted.example"])
            .unwrap();
        let start = |configured: &[&str]| {
            let configured = Vec::from_iter(configured.iter().map(|rule| rule.parse().unwrap()));
            let mut choice = BypassChoice::load(data.path(), &configured).unwrap();
            assert!(load_switch(&file, &mut choice).unwrap());
            choice.save().unwrap();
            crate::bypass_list::lines(choice.list())
        };
        assert_eq!(start(&["kept.example", "removed.example"]), "kept.example");
        assert_eq!(start(&["new.example", "removed.example"]), "new.example");
    }
}
