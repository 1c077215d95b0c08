//! `tollgate client --tun`: the whole device goes through the client.

#[cfg(target_os = "linux")]
pub(crate) use linux::Cover;
#[cfg(not(target_os = "linux"))]
pub(crate) use unsupported::Cover;

type Carrying = tokio_util::task::AbortOnDropHandle<std::io::Result<()>>;

#[cfg(target_os = "linux")]
mod linux {
    use std::sync::Arc;

    use tollgate_client::{Client, Config};
    use tollgate_device::{Interface, Settings};

    use super::Carrying;

    /// Dropping it gives the machine its routes back.
    pub(crate) struct Cover {
        interface: Interface,
        settings: Settings,
    }

    impl Cover {
        /// It has to come before the client's first connection.
        pub fn prepare(config: &Config) -> anyhow::Result<Self> {
            let mut bypass = config.bypass.clone();
            // The client itself calls these, and may have no relay until they answer.
            if let Some(file) = &config.network {
                let (_, validators) = tollgate_config::load_network(file)?;
                let hosts = validators.iter().filter_map(|it| tollgate_config::split_port(&it.api));
                let rules = hosts.filter_map(|(host, _)| host.parse().ok());
                bypass.extend(
                    rules.filter(|rule| matches!(rule, tollgate_protocol::HostRule::Domain(_))),
                );
            }
            let local_resolver = Interface::local_resolver();
            let settings = Settings { bypass, resolver: config.resolver, local_resolver };
            Ok(Self { interface: Interface::open()?, settings })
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

    pub(crate) enum Cover {}

    impl Cover {
        pub fn prepare(_: &Config) -> anyhow::Result<Self> {
            anyhow::bail!("only Linux can have its whole device covered; use the proxies here")
        }

        pub fn carry(&mut self, _: Arc<Client>) -> anyhow::Result<super::Carrying> {
            match *self {}
        }
    }
}
