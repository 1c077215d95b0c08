//! What an operator decides.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tollgate_config::{anchor, split_port};
use tollgate_platform::files::FileError;
use tollgate_protocol::{ByteCount, Disguise, Params, Rate, Voucher};
use tollgate_runtime::net;
use tollgate_transport::padding::Padding;

use crate::disguise::{Browser, CoverSite};
use crate::hours::Zone;
use crate::{ExitConfig, Hours, port};

/// A relay's configuration, `relay.toml`. Only `claim_mbps` has no useful default.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// The relay's key, which is also the account that it is paid into.
    pub key: PathBuf,
    /// Where it keeps everything else.
    pub data: PathBuf,
    /// Where clients connect. With `0.0.0.0:0` the relay chooses: 443 if it can, or a random port.
    pub listen: SocketAddr,
    /// Where the page, the metrics and the JSON are served, if anywhere.
    pub api: Option<SocketAddr>,
    /// The address to connect from, if this machine has several.
    pub source: Option<IpAddr>,
    /// Where clients reach `listen` from outside, if the operator forwards a port by hand, as
    /// `host:port`. A name is looked up again at each registration, so dynamic DNS works.
    pub public_address: Option<String>,
    /// Whether to ask the router to forward the port, with UPnP, PCP or NAT-PMP.
    pub map_port: bool,
    /// Whether to offer users UDP beside TCP, if the cover site has HTTP/3 for it to pass for.
    pub udp: bool,
    /// The speed to register. No score can exceed it.
    pub claim_mbps: f64,
    /// The speed to hold all traffic to, if it is not the claim.
    pub limit_mbps: Option<f64>,
    /// The most to carry in a calendar month.
    pub monthly_quota_gb: Option<u64>,
    /// When to carry traffic, in local time, such as `"Mon-Fri 22:00-07:00, Sat-Sun"`.
    pub hours: Option<Hours>,
    /// Whether to rest at all hours.
    // Off by default, since the relay then carries and earns nothing. Its owner's page turns it on when she needs
    // her link for herself. See journal/campaigns.md.
    pub paused: bool,
    /// This process has registered the relay before. So a missing bond is its owner's wish, and is not renewed.
    #[serde(skip)]
    pub has_registered: bool,
    /// A sponsored stake, which `relay init` takes from a volunteer's link.
    pub voucher: Option<Voucher>,
    /// The most paying connections at once.
    pub max_clients: usize,
    /// The processor time that one address may take on connections with no channel, in milliseconds
    /// a second. All addresses together get five times as much.
    #[serde(alias = "guests_ms_per_s")]
    pub unpaid_cpu_ms_per_s: u16,
    /// How long open streams may take to finish when the relay is stopped.
    pub drain_seconds: u64,
    /// The HTTPS site that users appear to visit, and that everyone else does.
    // Off by default, since a site that we chose would mark every relay. With one, a censor who
    // probes the relay finds a real site; the gain against a real firewall was not measured. Set it
    // on every public relay: `relay init` asks for it. See journal/cover.md and
    // journal/censor-attacks.md.
    pub cover: Option<CoverSite>,
    /// Where that site is, as `host:port`, if not where its name leads: for the operator's own server.
    pub cover_address: Option<String>,
    /// Files that give each address's country: one, or one for each IP family.
    // Off by default, since no such file comes with the program. With one, operators see which country's users are cut
    // off, and it takes 24 bytes of memory for each line. See journal/blackouts.md.
    #[serde(deserialize_with = "one_or_more", skip_serializing_if = "Vec::is_empty")]
    pub geoip: Vec<PathBuf>,
    /// Whose TLS hello users send.
    pub browser: Browser,
    /// Raising this changes the bridge secret, the TLS key, and the port if that is a random one.
    pub secret_generation: u32,
    /// How the relay and its users pad and jitter what they send.
    pub padding: Padding,
    /// Where it will connect.
    pub exit: ExitConfig,
}

fn one_or_more<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Vec<PathBuf>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "write a path in quotes, or a list of them")]
    enum Paths {
        One(PathBuf),
        More(Vec<PathBuf>),
    }
    Ok(match Paths::deserialize(from)? {
        Paths::One(path) => vec![path],
        Paths::More(paths) => paths,
    })
}

impl Default for Config {
    fn default() -> Self {
        Self {
            network: "network.toml".into(),
            key: "relay.key".into(),
            data: "data".into(),
            listen: ([0, 0, 0, 0], 0).into(),
            api: None,
            source: None,
            public_address: None,
            map_port: true,
            udp: true,
            claim_mbps: 0.0,
            limit_mbps: None,
            monthly_quota_gb: None,
            hours: None,
            paused: false,
            has_registered: false,
            voucher: None,
            max_clients: 4096,
            unpaid_cpu_ms_per_s: 200,
            drain_seconds: 10,
            cover: None,
            cover_address: None,
            geoip: Vec::new(),
            browser: Browser::default(),
            secret_generation: 0,
            padding: Padding::default(),
            exit: ExitConfig::default(),
        }
    }
}

impl Config {
    /// The lowest speed that a relay may have.
    pub(crate) const SLOWEST: Rate = Rate(100_000);
    /// At this claim probes take 1/75 of what their score pays for, and a first score 1/75 of the least quota.
    const ON_DEMAND: Rate = Rate::mbps(1);

    /// Reads a configuration. Its paths count from its own folder.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let mut config: Self = tollgate_config::load(path)?;
        let Self { network, key, data, geoip, .. } = &mut config;
        anchor(path, [network, key, data].into_iter().chain(geoip));
        Ok(config)
    }

    /// The speed that it registers. Probes are sized by it, so under a monthly quota it is low enough
    /// for them to take a tenth of that. Their overhead alone never takes it under 0.1 Mbps.
    pub fn claim_within_quota(&self, params: &Params) -> Rate {
        let Some(quota) = self.quota() else { return self.claim() };
        let cost = ProbeCost::of(params);
        let budget = ByteCount(quota.0 / 10);
        let floor = cost.claim_for(budget).min(Self::SLOWEST);
        self.claim().min(cost.claim_for(budget.saturating_sub(cost.overhead)).max(floor))
    }

    /// What it claims while it is owed pay, if its quota is too small for it to be probed in every epoch. In other
    /// epochs it claims nothing, and probers then leave it alone.
    pub(crate) fn claim_on_demand(&self, params: &Params) -> Option<Rate> {
        let is_too_small = self.steady_probe_bytes(params).0 > self.quota()?.0 / 10;
        is_too_small.then(|| self.claim().min(Self::ON_DEMAND))
    }

    /// About what probes take of its quota in a month in which users take the rest.
    pub(crate) fn monthly_probe_bytes(&self, params: &Params) -> ByteCount {
        match self.claim_on_demand(params).zip(self.quota()) {
            Some((claim, quota)) => {
                probe_rate_at(claim, params).over_ms(quota.0.saturating_mul(8_000) / claim.0.max(1))
            }
            None => self.steady_probe_bytes(params),
        }
    }

    /// The same, if they come in every epoch.
    pub(crate) fn steady_probe_bytes(&self, params: &Params) -> ByteCount {
        ProbeCost::of(params).at(self.claim_within_quota(params))
    }

    /// The same, as a mean rate.
    pub(crate) fn probe_rate(&self, params: &Params) -> Rate {
        probe_rate_at(self.claim_within_quota(params), params)
    }

    /// The same with another's speed, quota, hours, pause and exit rules, which are what can change while a relay runs.
    pub fn with_limits_of(&self, other: &Self) -> Self {
        let &Self { claim_mbps, limit_mbps, monthly_quota_gb, paused, .. } = other;
        let hours = other.hours.clone();
        let ExitConfig { second_hop_only, allow_private, .. } = self.exit;
        let exit = ExitConfig { second_hop_only, allow_private, ..other.exit.clone() };
        Self { claim_mbps, limit_mbps, monthly_quota_gb, hours, paused, exit, ..self.clone() }
    }

    pub(crate) fn quota(&self) -> Option<ByteCount> {
        self.monthly_quota_gb.map(|gb| ByteCount(gb.saturating_mul(1_000_000_000)))
    }

    /// The speed that its operator says it has.
    pub fn claim(&self) -> Rate {
        rate(self.claim_mbps)
    }

    /// The speed that it holds itself to.
    pub fn limit(&self) -> Rate {
        rate(self.limit_mbps.unwrap_or(self.claim_mbps))
    }

    /// What its users are told to look like.
    pub fn disguise(&self) -> Disguise {
        Disguise {
            site: self.cover.as_ref().and_then(CoverSite::name),
            browser: self.browser.into(),
        }
    }

    /// The address from which to call validators. Users are sent to where validators see the relay, so
    /// it must be of a family that the relay is reached in.
    pub fn uplink_source(&self) -> Option<IpAddr> {
        self.source.or_else(|| match (port::stated_ip(self), port::listen_ip(self)) {
            (Some(IpAddr::V6(_)), _) => Some(Ipv6Addr::UNSPECIFIED.into()),
            (Some(IpAddr::V4(_)), _) | (None, IpAddr::V4(_)) => Some(Ipv4Addr::UNSPECIFIED.into()),
            // `[::]` takes both families.
            (None, IpAddr::V6(Ipv6Addr::UNSPECIFIED)) => None,
            (None, IpAddr::V6(_)) => Some(Ipv6Addr::UNSPECIFIED.into()),
        })
    }

    /// What `public_address` stands for now. It is empty if the lookup fails.
    pub(crate) async fn public_addresses(&self) -> Vec<SocketAddr> {
        let Some(stated) = &self.public_address else { return Vec::new() };
        if let Ok(address) = stated.parse() {
            return vec![address];
        }
        let Some((name, port)) = split_port(stated) else { return Vec::new() };
        let name = name.to_owned();
        let found = tollgate_runtime::spawn_blocking(move || net::resolve(&name, port)).await;
        found.ok().and_then(Result::ok).unwrap_or_default()
    }

    /// The first setting that makes no sense, if there is one.
    pub fn validation_error(&self) -> Option<&'static str> {
        let rules = [
            (
                self.claim() >= Self::SLOWEST && self.claim_mbps.is_finite(),
                "claim_mbps must be set to the link's upload speed, at least 0.1",
            ),
            (
                self.limit() >= Self::SLOWEST && self.limit_mbps.is_none_or(f64::is_finite),
                "limit_mbps must be at least 0.1",
            ),
            (
                self.cover_address.as_deref().is_none_or(|stated| split_port(stated).is_some()),
                "cover_address must be a name or an address, and a port: \"127.0.0.1:8443\"",
            ),
            (
                self.exit.published().is_none_or(|policy| policy.fits()),
                "[exit] lists too many ports and allowed hosts: about 100 hosts or 1,000 ports fit",
            ),
            (
                self.cover.is_some() || self.cover_address.is_none(),
                "cover_address needs cover, the site's name",
            ),
            (
                self.padding == self.padding.bounded(),
                "[padding] asks for more than clients will do",
            ),
            (
                self.public_address.as_deref().is_none_or(|stated| split_port(stated).is_some()),
                "public_address must be a name or an address, and a port: \"home.example.org:443\"",
            ),
            (
                port::stated_ip(self).is_none_or(tollgate_config::address::is_one_machine),
                "public_address is where users reach the relay; an address such as 0.0.0.0 belongs in listen",
            ),
            (
                self.hours.is_none() || !matches!(Zone::of_machine(), Zone::Unknown(_)),
                "hours are in local time, and TZ or /etc/localtime names no known time zone; set TZ to one such as Asia/Tokyo",
            ),
            (self.max_clients > 0, "max_clients must be at least 1"),
            (self.unpaid_cpu_ms_per_s > 0, "unpaid_cpu_ms_per_s must be at least 1"),
        ];
        rules.into_iter().find(|(holds, _)| !holds).map(|(_, rule)| rule)
    }
}

const MONTH_MS: u64 = 31 * 24 * 3_600_000;

/// The mean rate that probes take of a relay while it has this claim.
pub(crate) fn probe_rate_at(claim: Rate, params: &Params) -> Rate {
    Rate(ProbeCost::of(params).at(claim).0 / (MONTH_MS / 8_000))
}

/// What a month of routine probes costs a relay.
struct ProbeCost {
    /// Their payload, in time at the claimed rate.
    payload_ms: u64,
    /// Their handshakes, proofs and framing, which no claim changes.
    overhead: ByteCount,
}

impl ProbeCost {
    /// Measured: nine probes of a relay that claims next to nothing take about 250 kB.
    const OVERHEAD_PER_PROBE: u64 = 28_000;

    fn of(params: &Params) -> Self {
        let epochs = MONTH_MS.div_ceil(params.epoch_ms);
        let probes = epochs.saturating_mul(params.committee_size.into());
        Self {
            payload_ms: epochs.saturating_mul(params.probe_budget_ms()),
            overhead: ByteCount(probes.saturating_mul(Self::OVERHEAD_PER_PROBE)),
        }
    }

    fn at(&self, claim: Rate) -> ByteCount {
        claim.over_ms(self.payload_ms).saturating_add(self.overhead)
    }

    /// The claim at which their payload is so large.
    fn claim_for(&self, payload: ByteCount) -> Rate {
        let bps = u128::from(payload.0) * 8_000 / u128::from(self.payload_ms.max(1));
        Rate(u64::try_from(bps).unwrap_or(u64::MAX))
    }
}

fn rate(mbps: f64) -> Rate {
    Rate((mbps * 1e6).round() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_to_listen_on_is_no_public_address() {
        let is_refused = |address: &str| {
            let public_address = Some(address.into());
            let config = Config { claim_mbps: 1.0, public_address, ..Config::default() };
            config.validation_error().is_some()
        };
        assert_eq!(
            ["0.0.0.0:443", "[::]:443", "203.0.113.1:443"].map(is_refused),
            [true, true, false]
        );
    }

    #[test]
    fn a_quota_lowers_the_claim_until_probes_take_a_tenth_of_it() {
        let params = Params::for_epoch_ms(600_000);
        let claim = |monthly_quota_gb| {
            let config = Config { claim_mbps: 50.0, monthly_quota_gb, ..Config::default() };
            config.claim_within_quota(&params)
        };
        assert_eq!([claim(None), claim(Some(5_000))], [Rate::mbps(50); 2]);
        let month_bytes = claim(Some(500)).over_ms(31 * 144 * params.probe_budget_ms());
        let with_overhead = month_bytes.0 + 31 * 144 * 250_000;
        assert!((49_000_000_000..=50_000_000_000).contains(&with_overhead));
    }

    #[test]
    fn probes_take_a_tenth_of_a_small_quota_with_their_handshakes() {
        assert_probes_take_a_tenth(15);
    }

    #[test]
    fn probes_take_a_tenth_of_a_quota_of_5_gb() {
        assert_probes_take_a_tenth(5);
    }

    fn assert_probes_take_a_tenth(quota_gb: u64) {
        let config =
            Config { claim_mbps: 50.0, monthly_quota_gb: Some(quota_gb), ..Config::default() };
        let taken = config.monthly_probe_bytes(&Params::for_epoch_ms(600_000));
        assert!(taken.0 <= quota_gb * 100_000_000, "probes take {taken} of {quota_gb} GB");
    }
}
