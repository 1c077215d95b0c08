//! A relay at one moment: what its page, its metrics and `tollgate relay status` all show.

use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tollgate_protocol::{
    Amount, Blocked, ByteCount, Epoch, EraNumber, IpPrefix, Prospects, Rate, RelayId, Rivals, Role,
    UpgradeNotice, Urgency, is_public,
};
use tollgate_runtime::net;
use tollgate_uplink::{Uplink, WentBack};

use crate::blocking::Blocking;
use crate::carry::{Admission, Pipes};
use crate::hours::Zone;
use crate::idleness;
use crate::maintenance::Traffic;
use crate::registration::Registration;
use crate::schedule::Scheduler;
use crate::sessions::SessionTable;
use crate::settle::{Earnings, PAY_AT_RISK, is_pay_at_risk, ledger_time};
use crate::status::Status;
use crate::{Config, DrainReason, EpochRecord, Reachability, Statement};

/// The answer to `GET /v1/status`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Overview {
    /// The relay's name and account.
    pub id: RelayId,
    /// The current epoch, if the ledger has ever been heard.
    pub epoch: Option<Epoch>,
    /// Whether users can find it.
    pub listed: bool,
    /// How they get to it, once that is known.
    #[serde(rename = "reach")]
    pub reachability: Option<Reachability>,
    /// Whether its users say that they cannot.
    pub blocked: Option<Blocked>,
    /// How many have said so in the last hour, which may be too few for that.
    #[serde(default)]
    pub complaints: u32,
    /// Whether it is an exit.
    pub exit: bool,
    /// Why it takes no new users, if it does not.
    pub resting: Option<DrainReason>,
    /// What its operator should know, gravest first.
    pub notices: Vec<Notice>,
    /// Whether this program is out of date. The notices say so too.
    pub upgrade: Option<UpgradeNotice>,
    /// What the ledger has lost, if the relay has lately seen it go back.
    pub went_back: Option<WentBack>,
    /// The newest era that it knows.
    pub era: EraNumber,
    /// Two eras that both follow that one.
    pub rivals: Option<Rivals>,
    /// The speed that it registers.
    pub claim_bps: Rate,
    /// The speed that it holds itself to.
    pub limit_bps: Rate,
    /// Its latest score, unless that was withheld.
    pub score_bps: Option<Rate>,
    /// Its speed in each of the last two minutes' seconds.
    pub traffic_bps: Vec<Rate>,
    /// Connections that have shown a channel.
    pub clients: usize,
    /// Connections that have not.
    pub unpaid_connections: usize,
    /// Open streams.
    pub streams: usize,
    /// Channels with receipts that the ledger has yet to acknowledge.
    pub unsaved_channels: usize,
    /// What counts against the monthly quota.
    pub month_bytes: ByteCount,
    /// Its bond.
    pub stake: Amount,
    /// The ledger has not answered since the start, so `stake` says nothing.
    #[serde(default)]
    pub stake_unknown: bool,
    /// Where every byte has got to.
    pub statement: Statement,
    /// The newest settled epoch.
    pub latest: Option<EpochRecord>,
}

/// Something that an operator should know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// Whether the relay cannot earn until it is put right.
    pub is_fault: bool,
    /// What is the matter.
    pub what: String,
    /// What to do about it.
    pub advice: String,
}

/// What an [`Overview`] is read from.
pub(crate) struct Sources {
    pub id: RelayId,
    pub config: watch::Receiver<Arc<Config>>,
    pub uplink: Uplink,
    pub registration: watch::Receiver<Registration>,
    pub status: watch::Receiver<Status>,
    pub claim: watch::Receiver<Rate>,
    pub sessions: SessionTable,
    pub earnings: Arc<Earnings>,
    pub scheduler: Scheduler,
    pub traffic: Traffic,
    pub admission: Arc<Admission>,
    pub pipes: Arc<Pipes>,
    pub blocking: Arc<Blocking>,
    /// How a validator last said that the relay is dealt.
    pub prospects: Mutex<Option<Prospects>>,
}

impl Sources {
    /// [`Config::claim_on_demand`] on this network.
    pub fn claim_on_demand(&self) -> Option<Rate> {
        self.config.borrow().claim_on_demand(self.uplink.network().params())
    }
}

impl Overview {
    pub(crate) fn of(relay: &Sources) -> Self {
        relay.earnings.count_carried();
        let registration = relay.registration.borrow().clone();
        let status = *relay.status.borrow();
        let (statement, month_bytes, unsaved_channels) = relay.sessions.with(|sessions| {
            let accounts = relay.earnings.accounts.lock();
            let statement = accounts.durable_statement(&sessions.claims, sessions.unsynced_bytes());
            (statement, accounts.carried_this_month(), sessions.claims.unsaved().len())
        });
        let latest = relay.earnings.latest();
        let bonds = registration.account.iter().flat_map(|account| &account.bonds);
        let mut overview = Self {
            id: relay.id,
            epoch: status.has_heard_ledger.then(|| ledger_time(&relay.uplink).epoch),
            listed: registration.is_listed,
            reachability: registration.reachability,
            blocked: relay.blocking.verdict(),
            complaints: relay.blocking.complaints(),
            exit: relay.config.borrow().exit.enabled,
            resting: status.drain_reason,
            notices: Vec::new(),
            upgrade: relay.uplink.upgrade_notice(),
            went_back: relay.uplink.went_back(),
            era: relay.uplink.network().era(),
            rivals: relay.uplink.network().rivals(),
            claim_bps: status.claim_on_demand.unwrap_or(*relay.claim.borrow()),
            limit_bps: relay.scheduler.limit(),
            score_bps: latest.as_ref().and_then(|record| record.payout?.capacity_bps),
            traffic_bps: relay.traffic.lock().iter().copied().collect(),
            clients: relay.admission.clients(),
            unpaid_connections: relay.admission.unpaid(),
            streams: relay.pipes.open_streams(),
            unsaved_channels,
            month_bytes,
            stake: bonds.filter(|bond| bond.role == Role::Relay).map(|bond| bond.stake).sum(),
            stake_unknown: registration.account.is_none(),
            statement,
            latest,
        };
        if status.has_disk_failed {
            let advice = "Free some space or mend the disk, and start the relay again.";
            overview.add_notice(true, "The relay cannot write its data.", advice);
        }
        if let Some(notice) = overview.upgrade {
            overview.add_notice(notice.urgency == Urgency::Overdue, notice.what(), notice.advice());
        }
        if let Some(loss) = overview.went_back {
            overview.add_notice(true, loss, WentBack::ADVICE);
        }
        if let Some(rivals) = overview.rivals {
            overview.add_notice(true, rivals, Rivals::ADVICE);
        }
        if status.has_heard_ledger && !status.is_ledger_reachable {
            let advice = "The network may have halted. Users are still served, and their receipts are kept until it is back.";
            overview.add_notice(true, "The ledger is not answering.", advice);
        } else if let Some(error) = &registration.error {
            overview.add_notice(true, error, error.remedy());
        }
        if is_pay_at_risk(&relay.uplink) {
            let [what, advice] = PAY_AT_RISK;
            overview.add_notice(true, what, advice);
        }
        if relay.earnings.accounts.lock().is_behind() {
            let what = "The statement is behind: the ledger has not given the relay's totals yet.";
            let advice = "The relay is scored and paid meanwhile, and keeps asking.";
            overview.add_notice(false, what, advice);
        }
        if let Some(reason) = status.drain_reason {
            overview.add_notice(
                false,
                format!("The relay is resting: {reason}."),
                "It takes no new users.",
            );
        } else if relay.scheduler.is_paying_off() {
            let advice = "A relay that rests is not measured, and so gets none of its held pay.";
            overview.add_notice(false, "Users are slowed, to make the quota last.", advice);
        }
        if let Some(reachability) = registration.reachability
            && let Some(advice) = reachability.advice()
        {
            overview.add_notice(false, format!("Users reach the relay {reachability}."), advice);
        }
        // Any user can ask for names that do not exist, so this is no fault.
        if relay.pipes.dial.is_resolver_failing() {
            let what = "The last names that users asked for did not resolve.";
            overview.add_notice(false, what, "Check this machine's DNS.");
        }
        let config = relay.config.borrow().clone();
        let listening = config.listen.ip();
        if config.source.is_none()
            && is_public(listening)
            && let Some(contact) = &registration.contact
            && IpPrefix::of(contact.address.ip()) != IpPrefix::of(listening)
            && registration.reachability != Some(Reachability::Direct)
        {
            let what =
                format!("The relay listens on {listening}, but validators see another address.");
            overview.add_notice(
                false,
                what,
                format!("Set `source = \"{listening}\"`, and restart the relay."),
            );
        }
        if let Some(Blocked { since, complaints }) = overview.blocked {
            let what = format!(
                "The relay has been blocked for some users since {}. Complaints in the last hour: {complaints}.",
                since.utc()
            );
            let advice = "Get a new IP address if you can: restarting a home router often does it.";
            overview.add_notice(false, what, advice);
        } else if overview.complaints > 0 {
            let what = format!(
                "Users who could reach the relay only through another, in the last hour: {}.",
                overview.complaints
            );
            overview.add_notice(false, what, "So few may be behind firewalls of their own.");
        }
        // Nobody measures a relay that has left, or sends it users.
        if !registration.has_left {
            overview.add_score_notice();
            let row = overview.latest.as_ref().and_then(|record| record.payout);
            let is_idle = overview.resting.is_none()
                && overview.blocked.is_none()
                && row.is_some_and(|row| row.was_idle(relay.uplink.network().params().epoch_ms));
            overview.notices.extend(idleness::explain(
                &config.exit,
                *relay.prospects.lock(),
                is_idle,
            ));
        }
        overview.add_settings_notices(relay);
        overview.notices.sort_by_key(|notice| !notice.is_fault);
        overview
    }

    /// What it is doing, in a word or three.
    pub fn state(&self) -> &'static str {
        match self.resting {
            Some(DrainReason::Stopping) => "stopping",
            Some(_) => "resting",
            None if self.health().is_ok() && self.blocked.is_some() => "blocked",
            None if self.health().is_ok() => "relaying",
            None if self.statement.earned > Amount::ZERO
                && self.notices.iter().any(|notice| notice.is_fault) =>
            {
                "needs attention"
            }
            None if self.statement.earned > Amount::ZERO => "rejoining",
            None => "not earning yet",
        }
    }

    /// Its stake, as people read it.
    pub fn stake_in_words(&self) -> String {
        if self.stake_unknown { "an unknown amount".into() } else { self.stake.to_string() }
    }

    /// What is wrong, for a health check.
    pub fn health(&self) -> Result<(), String> {
        match self.notices.iter().find(|notice| notice.is_fault) {
            Some(fault) => Err(fault.what.clone()),
            None if !self.listed => Err("The relay is still joining the network.".into()),
            None => Ok(()),
        }
    }

    /// Settings that do not have the effect that they seem to.
    fn add_settings_notices(&mut self, relay: &Sources) {
        let Sources { config, uplink, .. } = relay;
        let config = config.borrow().clone();
        let claim = config.claim_within_quota(uplink.network().params());
        let probes = config.steady_probe_bytes(uplink.network().params());
        if let Some(claim) = relay.claim_on_demand() {
            let what = format!(
                "The relay claims {claim}, and only while it is owed pay, so that probes take no more \
                 than a tenth of its quota: about {}.",
                config.monthly_probe_bytes(uplink.network().params())
            );
            self.add_notice(
                false,
                what,
                "With a larger `monthly_quota_gb` it is scored in every epoch.",
            );
        } else if config.quota().is_some_and(|quota| probes.0 > quota.0 / 10) {
            let what = format!(
                "The relay claims {claim}, and probes still take about {probes} a month, which is \
                 over a tenth of its quota."
            );
            self.add_notice(false, what, "Raise `monthly_quota_gb`.");
        } else if claim < config.claim() {
            let what = format!(
                "The relay claims {claim} of its {}, so that probes take only a tenth of its quota.",
                config.claim()
            );
            self.add_notice(false, what, "A larger `monthly_quota_gb` raises the claim.");
        }
        if (config.hours.is_some() || config.quota().is_some())
            && let Some(trouble) = Zone::of_machine().trouble()
        {
            let what = format!("{trouble}, so the relay's hours and months are in UTC.");
            self.add_notice(
                false,
                what,
                "Set TZ to one such as Asia/Tokyo, and restart the relay.",
            );
        }
        if let Some(what) = config.exit.idle_allowance() {
            self.add_notice(false, what, "Change one of those settings.");
        }
        if let Some(source) = config.source.filter(|&source| net::has_lost_address(source)) {
            let what = format!("`source` is {source}, which is not an address of this machine.");
            self.add_notice(true, what, "Correct it, or remove it.");
        }
    }

    fn add_score_notice(&mut self) {
        let Some(measured) = self.latest.as_ref().and_then(|record| record.measurement.clone())
        else {
            return;
        };
        let what = match measured.capacity_bps {
            None => "The score is withheld.".to_owned(),
            Some(score) if score.0 < measured.claim_bps.0 / 4 * 3 => {
                format!("The score is {score}, of a claim of {}.", measured.claim_bps)
            }
            Some(_) => return,
        };
        self.add_notice(false, what, format!("{} {}", measured.explanation(), measured.remedy()));
    }

    fn add_notice(&mut self, is_fault: bool, what: impl ToString, advice: impl ToString) {
        self.notices.push(Notice { is_fault, what: what.to_string(), advice: advice.to_string() });
    }
}
