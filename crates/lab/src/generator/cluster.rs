//! The hosts of a run. The first ones generate the load, some may run only witnesses, and each of the rest runs one validator.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::coordinator::{Coordinator, Hosts, on_host};
use crate::rig::Placement;

/// A run and its controls.
const RUNS: u16 = 3;
/// For how long the first host waits to hear from any other.
const SILENCE: Duration = Duration::from_secs(600);
const SILENCE_AT_THE_END: Duration = Duration::from_secs(20);

/// One host's view of the others. A run on one machine has only that one.
#[derive(Clone, Debug)]
pub struct Cluster {
    /// This host's place.
    pub here: usize,
    /// How many hosts generate load.
    pub generators: usize,
    /// How many follow the run and keep a record of it: those, and then any that run only witnesses.
    pub followers: usize,
    /// Where the validators are.
    pub placement: Placement,
    hosts: Arc<[SocketAddr]>,
    coordinator: Arc<Coordinator>,
}

impl Cluster {
    /// Finds the first host, and takes its clock and its secret. `job` is all else that hosts must agree on.
    pub fn join(
        hosts: &Hosts,
        placement: &Placement,
        validators: usize,
        job: &str,
    ) -> anyhow::Result<Self> {
        let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
        setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files)?;
        let here = hosts.here();
        let witness_hosts = hosts.witness_hosts;
        // The last validator's port must exist too.
        hosts.addresses(3 * RUNS)?;
        let hosts: Arc<[_]> = hosts.addresses(0)?.into();
        let mut placement = placement.clone();
        if hosts.is_empty() {
            let coordinator = Arc::new(Coordinator::open(&[], 0)?);
            return Ok(Self { here, generators: 1, followers: 1, placement, hosts, coordinator });
        }
        ensure!(placement.validators_at.is_empty(), "give --hosts or --validators-at, not both");
        ensure!(
            hosts.len().saturating_sub(validators) > witness_hosts,
            "--hosts must name at least one host for the load, {witness_hosts} for witnesses, and \
             then one for each of the {validators} validators"
        );
        let followers = hosts.len() - validators;
        let generators = followers - witness_hosts;
        let coordinator = Arc::new(Coordinator::open(&hosts, here)?);
        coordinator.set_clock()?;
        let job = format!("{job} {} {witness_hosts}", hosts.len());
        let fresh = || Ok((job.clone(), format!("{:032x}", rand::random::<u128>())));
        let (agreed, secret) = coordinator.agree("job", fresh)?;
        ensure!(agreed == job, "the first host was given another scenario, or other options");
        placement.secret = Some(secret);
        placement.validators_at =
            hosts[followers..].iter().map(|host| host.ip().to_string()).collect();
        placement.serve = here.checked_sub(followers);
        placement.first_port = Some(hosts[0].port() + 1 + RUNS);
        if here > 0 {
            let coordinator = coordinator.clone();
            std::thread::spawn(move || {
                loop {
                    coordinator.correct_drift();
                }
            });
        }
        Ok(Self { here, generators, followers, placement, hosts, coordinator })
    }

    /// The same hosts, for a control run.
    pub fn beside(&self, run: u16) -> Self {
        Self { placement: Placement { beside: run, ..self.placement.clone() }, ..self.clone() }
    }

    /// Whether this host writes the report.
    pub fn is_first(&self) -> bool {
        self.here == 0 && self.placement.serve.is_none()
    }

    /// Whether every validator's host hears what is [agreed](Self::agree).
    pub fn includes_validators(&self) -> bool {
        self.placement.validators_at.is_empty() || !self.hosts.is_empty()
    }

    /// The host that generates the load of the member with this number.
    pub fn host_of(&self, number: usize) -> usize {
        number % self.generators
    }

    /// The host of the witness at this place. Each takes in the whole log, so one host could not carry them all.
    pub fn host_of_witness(&self, place: usize) -> usize {
        match self.followers - self.generators {
            0 => self.host_of(place),
            witness_hosts => self.generators + place % witness_hosts,
        }
    }

    /// Where each follower listens to the others, if there are any.
    pub fn follower_addresses(&self) -> Vec<SocketAddr> {
        let offset = 1 + self.placement.beside;
        let followers = self.hosts.iter().take(self.followers);
        followers.map(|host| SocketAddr::new(host.ip(), host.port() + offset)).collect()
    }

    /// Waits until every host has got this far.
    pub async fn meet(&self, point: &str) -> anyhow::Result<()> {
        let missing = self.wait_for_hosts(point, SILENCE).await?;
        let verdict = async {
            ensure!(missing.is_empty(), "hosts {missing:?} did not come");
            Ok(())
        };
        self.agree(point, verdict).await
    }

    /// The value that the first host works out, on every host that asks.
    pub async fn agree<T: Serialize + DeserializeOwned + Send + 'static>(
        &self,
        name: &str,
        decide: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let decided = if self.here == 0 { Some(decide.await) } else { None };
        let decision = || decided.expect("only the first host is asked to decide");
        self.with_store(name, |coordinator, name| coordinator.agree(name, decision)).await
    }

    /// Hands a value to the first host, which gets every follower's. The others get none.
    pub async fn gather<T: Serialize + DeserializeOwned + Send + 'static>(
        &self,
        name: &str,
        own: T,
    ) -> anyhow::Result<Vec<T>> {
        let Self { here, followers, .. } = *self;
        let gather = move |coordinator: &Coordinator, name: &str| {
            if here > 0 {
                return coordinator.post(&on_host(name, here), &own).map(|()| Vec::new());
            }
            coordinator.reach(name, here)?;
            let lost = coordinator.missing_hosts(followers, |host| on_host(name, host), SILENCE);
            ensure!(lost.is_empty(), "hosts {lost:?} were lost, with their share of the load");
            let others = (1..followers).map(|host| coordinator.read(&on_host(name, host)));
            std::iter::once(Ok(own)).chain(others).collect()
        };
        self.with_store(name, gather).await
    }

    /// Ends the run on the first host, and returns the hosts that have been lost. Any other waits for that.
    pub async fn finish(&self) -> anyhow::Result<Vec<usize>> {
        if !self.includes_validators() && self.placement.serve.is_some() {
            return std::future::pending().await;
        }
        self.agree("over", async { Ok(()) }).await?;
        self.wait_for_hosts("over", SILENCE_AT_THE_END).await
    }

    /// Says that this host has reached a point. The first waits for the others, and returns those that did not.
    async fn wait_for_hosts(&self, point: &str, silence: Duration) -> anyhow::Result<Vec<usize>> {
        let here = self.here;
        let hosts = self.hosts.len();
        let wait = move |coordinator: &Coordinator, point: &str| {
            coordinator.reach(point, here)?;
            Ok(coordinator.missing_hosts(hosts, |host| on_host(point, host), silence))
        };
        self.with_store(point, wait).await
    }

    async fn with_store<T: Send + 'static>(
        &self,
        name: &str,
        act: impl FnOnce(&Coordinator, &str) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let coordinator = self.coordinator.clone();
        let name = format!("{name} in run {}", self.placement.beside);
        tokio::task::spawn_blocking(move || act(&coordinator, &name)).await?
    }
}
