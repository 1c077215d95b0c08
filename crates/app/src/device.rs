//! Sends the whole device through the client, from its start (`--tun`) or by the page's switch.

use std::str::FromStr;
use std::sync::Arc;

use anyhow::Context;
use serde::Serialize;
use tokio::sync::{mpsc, oneshot, watch};
use tollgate_client::{Client, Config};
use tollgate_protocol::{BadHostRule, HostRule};

#[cfg(target_os = "linux")]
use self::linux::Cover;
#[cfg(not(target_os = "linux"))]
use self::unsupported::Cover;

type Carrying = tokio_util::task::AbortOnDropHandle<std::io::Result<()>>;
type Request = (Setting, oneshot::Sender<anyhow::Result<()>>);

/// Domains and ranges as people type them: parted by commas, semicolons, spaces or lines.
#[derive(Clone, Debug)]
pub(crate) struct BypassList(pub Vec<HostRule>);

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
    // Replacing the routes would let traffic out directly for a moment.
    #[error("the TUN is on with another bypass list; turn it off first")]
    OtherBypass,
}

/// Owns the TUN. It outlives each run of the client, so that nothing leaks between them.
pub(crate) struct Device {
    cover: Option<Cover>,
    carrying: Option<Carrying>,
    switch: Switch,
    requests: mpsc::Receiver<Request>,
}

/// The page's handle on a [`Device`].
#[derive(Clone)]
pub(crate) struct Switch {
    setting: watch::Sender<Setting>,
    requests: mpsc::Sender<Request>,
}

impl Device {
    /// Call it before the client's first connection, which `config.tun` would otherwise reset.
    pub fn prepare(config: &Config) -> anyhow::Result<Self> {
        let setting = Setting { enabled: config.tun, bypass: config.bypass.clone() };
        let cover = config.tun.then(|| Cover::prepare(config, &setting.bypass)).transpose()?;
        let (sender, requests) = mpsc::channel(1);
        let switch = Switch { setting: watch::Sender::new(setting), requests: sender };
        Ok(Self { cover, carrying: None, switch, requests })
    }

    pub fn switch(&self) -> Switch {
        self.switch.clone()
    }

    /// Hands the packets to this client, if the TUN is on.
    pub fn carry(&mut self, client: &Arc<Client>) -> anyhow::Result<()> {
        self.carrying = self.cover.as_mut().map(|cover| cover.carry(client.clone())).transpose()?;
        Ok(())
    }

    /// Obeys the switch. It ends only if the interface is lost.
    pub async fn run(&mut self, client: &Arc<Client>, config: &Config) -> anyhow::Result<()> {
        loop {
            tokio::select! {
                Some(lost) = async { self.carrying.as_mut()?.await.ok() } => {
                    return lost.context("the device is no longer covered, since its interface failed");
                }
                Some((setting, outcome)) = self.requests.recv() => {
                    outcome.send(self.apply(setting, client, config).await).ok();
                }
            }
        }
    }

    async fn apply(
        &mut self,
        setting: Setting,
        client: &Arc<Client>,
        config: &Config,
    ) -> anyhow::Result<()> {
        if !setting.enabled {
            // Applications get their resets while the routes are still there.
            if let Some(carrying) = self.carrying.take() {
                carrying.abort();
                carrying.await.ok();
                tokio::task::yield_now().await;
            }
            self.cover = None;
        } else if self.cover.is_none() {
            // This resets the client's own connections, which it takes for a change of network.
            let mut cover = Cover::prepare(config, &setting.bypass)?;
            self.carrying = Some(cover.carry(client.clone())?);
            self.cover = Some(cover);
        } else if setting != self.switch.setting() {
            return Err(SwitchError::OtherBypass.into());
        }
        self.switch.setting.send_replace(setting);
        Ok(())
    }
}

impl Switch {
    pub fn setting(&self) -> Setting {
        self.setting.borrow().clone()
    }

    /// Returns once the routes have changed. After an error they are as they were.
    pub async fn set(&self, setting: Setting) -> anyhow::Result<()> {
        let (sender, outcome) = oneshot::channel();
        self.requests.send((setting, sender)).await.ok();
        outcome.await.context("the client is stopping")?
    }
}

impl FromStr for BypassList {
    type Err = BadHostRule;

    fn from_str(text: &str) -> Result<Self, BadHostRule> {
        let is_separator = |letter: char| letter.is_whitespace() || ",;،؛，；、".contains(letter);
        let words = text.split(is_separator).filter(|word| !word.is_empty());
        words.map(str::parse).collect::<Result<_, _>>().map(Self)
    }
}

#[cfg(target_os = "linux")]
mod linux {
    use std::sync::Arc;

    use tollgate_client::{Client, Config};
    use tollgate_device::{Interface, Settings, SetupError};
    use tollgate_protocol::HostRule;

    use super::{Carrying, SwitchError};

    /// Dropping it gives the machine its routes back.
    pub(super) struct Cover {
        interface: Interface,
        settings: Settings,
    }

    impl Cover {
        pub fn prepare(config: &Config, bypass: &[HostRule]) -> anyhow::Result<Self> {
            let mut bypass = bypass.to_vec();
            // The client itself calls these, and may have no relay until they answer.
            if let Some(file) = &config.network {
                let (_, validators) = tollgate_config::load_network(file)?;
                let hosts = validators.iter().filter_map(|it| tollgate_config::split_port(&it.api));
                let rules = hosts.filter_map(|(host, _)| host.parse().ok());
                bypass.extend(rules.filter(|rule| matches!(rule, HostRule::Domain(_))));
            }
            let local_resolver = Interface::local_resolver();
            let settings = Settings { bypass, resolver: config.resolver, local_resolver };
            let interface = Interface::open().map_err(|error| match error {
                SetupError::NotRoot => SwitchError::NotRoot(error.into()).into(),
                SetupError::InUse => SwitchError::InUse(error.into()).into(),
                _ => anyhow::Error::from(error),
            })?;
            Ok(Self { interface, settings })
        }

        /// Starts to carry its packets. The task ends only if the interface is lost.
        pub fn carry(&mut self, client: Arc<Client>) -> anyhow::Result<Carrying> {
            let tun = self.interface.capture(&self.settings.bypass)?;
            let carrying = tollgate_device::carry(client, tun, self.settings.clone());
            Ok(Carrying::new(tokio::spawn(carrying)))
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod unsupported {
    use std::sync::Arc;

    use tollgate_client::{Client, Config};
    use tollgate_protocol::HostRule;

    pub(super) enum Cover {}

    impl Cover {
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
    fn a_bypass_list_is_read_however_its_items_are_parted() {
        let typed = " Bank.example, *.ir،.рф\r\n\r\n10.1.0.0/16；qq.example,";
        let BypassList(rules) = typed.parse().unwrap();
        let rules = Vec::from_iter(rules.iter().map(HostRule::to_string));
        assert_eq!(rules, ["bank.example", "ir", "xn--p1ai", "10.1.0.0/16", "qq.example"]);
        let error = "a.example, https://b.example/".parse::<BypassList>().unwrap_err();
        assert!(error.to_string().starts_with("`https://b.example/` is not"), "{error}");
    }
}
