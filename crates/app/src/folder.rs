//! Where a user's files are, and the flags that say so.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::Args;
use tollgate_client::{Access, Config};
use tollgate_platform::files;
use tollgate_wallet::Invitation;

/// Where a client's files are.
#[derive(Args, Clone)]
pub struct Home {
    /// The folder with the configuration, key and data [default: ~/.tollgate].
    #[arg(long, global = true, conflicts_with = "config")]
    dir: Option<PathBuf>,
    /// A configuration file, instead of the folder's `client.toml`.
    #[arg(long, global = true, value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// The network file, for a machine that can reach validators.
    #[arg(long, global = true, value_name = "FILE")]
    pub network: Option<PathBuf>,
}

/// The files of a relay or a prober.
pub struct NodeFiles {
    pub role: &'static str,
    pub key: PathBuf,
    pub network: PathBuf,
    pub data: PathBuf,
}

impl Home {
    /// The folder that paths are relative to, and the configuration as its file has it.
    pub fn read(&self) -> anyhow::Result<(PathBuf, Config)> {
        let usual = || std::env::home_dir().map(|home| home.join(".tollgate"));
        let (folder, mut config) = match &self.config {
            Some(file) => (file.parent().unwrap_or(file).to_owned(), tollgate_config::load(file)?),
            None => {
                let folder =
                    self.dir.clone().or_else(usual).context("no home folder; use --dir")?;
                let config = match tollgate_config::load(&folder.join(FILE)) {
                    Err(error) if error.is_missing() => Config::default(),
                    config => config?,
                };
                let config = without_deleted_network(with_usual_ports(config), &folder);
                (folder, config)
            }
        };
        config.network =
            self.network.as_ref().map(std::path::absolute).transpose()?.or(config.network);
        Ok((folder, config))
    }

    /// Puts an invitation, and the flag's network file, in the folder's configuration. The rest of it stays as it is.
    pub(crate) fn remember(&self, invite: Option<Invitation>) -> anyhow::Result<()> {
        let (folder, config) = self.read()?;
        let path = folder.join(FILE);
        if !path.exists() {
            files::create_folder(&folder)?;
            return Ok(tollgate_config::save_changes(&path, &Config { invite, ..config }, "")?);
        }
        let rewrite = if invite.is_some() { files::rewrite_secret } else { files::rewrite };
        let mut changes = Vec::from_iter(invite.map(|link| ("invite", Some(link.to_string()))));
        if let Some(file) = config.network.filter(|_| self.network.is_some()) {
            changes.push(("network", Some(file.to_str().context("its path is not UTF-8")?.into())));
        }
        Ok(rewrite(&path, tollgate_config::edited(&path, changes)?.as_bytes())?)
    }

    /// The relay or prober that is set up in the current folder, unless a flag names other files.
    pub fn node_here(&self) -> anyhow::Result<Option<NodeFiles>> {
        #[derive(serde::Deserialize)]
        struct Files {
            key: Option<PathBuf>,
            network: Option<PathBuf>,
            data: Option<PathBuf>,
        }
        if self.is_named() {
            return Ok(None);
        }
        for role in ["relay", "prober"] {
            match tollgate_config::load(Path::new(&format!("{role}.toml"))) {
                Err(error) if error.is_missing() => {}
                files => {
                    let Files { key, network, data } = files?;
                    let key = key.unwrap_or_else(|| format!("{role}.key").into());
                    let network = self.network.clone().or(network);
                    let network = network.unwrap_or_else(|| "network.toml".into());
                    let data = data.unwrap_or_else(|| "data".into());
                    return Ok(Some(NodeFiles { role, key, network, data }));
                }
            }
        }
        Ok(None)
    }

    /// Whether a flag says where the client's files are.
    pub fn is_named(&self) -> bool {
        self.dir.is_some() || self.config.is_some()
    }

    /// The configuration, ready for use.
    pub fn load(&self) -> anyhow::Result<Config> {
        let (folder, config) = self.read()?;
        Ok(config.within(&folder))
    }
}

/// The configuration's name in a folder.
pub const FILE: &str = "client.toml";

/// `--network` is remembered, and often names a download. A client that has joined has saved what that vouched for.
fn without_deleted_network(mut config: Config, folder: &Path) -> Config {
    let is_deleted =
        |file: &mut PathBuf| folder.join(file).try_exists().is_ok_and(|exists| !exists);
    if Access::has_joined(&folder.join(&config.data))
        && let Some(file) = config.network.take_if(is_deleted)
    {
        tracing::warn!("{} is gone, so the ledger is reached only through relays", file.display());
    }
    config
}

/// Fills in each address that is not set, unless another has been given its port.
fn with_usual_ports(mut config: Config) -> Config {
    let taken = [config.socks, config.http, config.api].map(|address| Some(address?.port()));
    for (address, port) in
        [(&mut config.socks, 1080), (&mut config.http, 1081), (&mut config.api, 1082)]
    {
        if !taken.contains(&Some(port)) {
            address.get_or_insert(SocketAddr::from(([127, 0, 0, 1], port)));
        }
    }
    config
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{Allocation, Endpoint, SecretKey};

    use super::*;

    #[test]
    fn a_file_that_a_user_wrote_keeps_the_ports_that_it_does_not_set() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join(FILE), "http = '127.0.0.1:8080'").unwrap();
        let home = Home { dir: Some(folder.path().into()), config: None, network: None };
        let Config { socks, http, api, .. } = home.load().unwrap();
        assert_eq!([socks, http, api].map(|address| address.unwrap().port()), [1080, 8080, 1082]);
    }

    #[test]
    fn a_setting_that_falls_into_the_table_above_it_is_refused_by_name() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("table.toml");
        let id: tollgate_protocol::AccountId = SecretKey::generate().id();
        std::fs::write(&path, format!("account = '{id}'\namount = 1\nseeds = []")).unwrap();
        assert!(
            tollgate_config::load::<Allocation>(&path).unwrap_err().to_string().contains("seeds")
        );
        std::fs::write(&path, format!("id = '{id}'\npeers = 'a:1'\napi = 'a:2'\nseeds = []"))
            .unwrap();
        assert!(
            tollgate_config::load::<Endpoint>(&path).unwrap_err().to_string().contains("seeds")
        );
    }

    #[cfg(unix)]
    #[tokio::test]
    async fn a_file_that_a_user_wrote_becomes_private_once_it_has_an_invitation() {
        use std::os::unix::fs::PermissionsExt;
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(FILE);
        std::fs::write(&path, "# mine\n").unwrap();
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o644)).unwrap();
        let chain =
            tollgate_testkit::Chain::start(tollgate_protocol::Params::for_epoch_ms(60_000), &[]);
        let home = Home { dir: Some(folder.path().into()), config: None, network: None };
        home.remember(Some(Invitation::to(chain.network(), Vec::new(), Vec::new()))).unwrap();
        assert!(files::read_secret(&path).unwrap().contains("# mine"));
    }
}
