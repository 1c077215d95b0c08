//! What probers measured, and what the ledger made of it.

use crate::census::CensusRecord;
use crate::{
    ByteCount, ChannelId, Epoch, LotteryTicket, ProberId, Rate, Receipt, RelayId, Signature,
    SignatureBatch, Signed, Statement,
};

message! {
    /// Some of one prober's reports for one epoch.
    pub struct Reports {
        /// Which epoch. Once it has settled, only the ticket and the channels count.
        pub epoch: Epoch,
        /// Shows that it was the lottery's choice to make the routine pulls among them, if any.
        pub ticket: Option<LotteryTicket>,
        /// At most one for each relay.
        pub reports: Vec<Report>,
        /// Channels that it has finished with, in this epoch or a recent one.
        pub channels: Vec<ProbeChannel>,
    }

    /// One prober's probe to one relay.
    #[derive(Copy)]
    pub struct Report {
        /// Who was measured.
        pub relay: RelayId,
        /// What its short probe read.
        pub bps: Rate,
        /// How the short probe went.
        pub status: ProbeStatus,
        /// What its long pull read, if it made one. It counts only if the draw or the lottery chose it.
        pub pull_bps: Option<Rate>,
    }

    /// A channel, disclosed after its probe so that the relay does not earn from it.
    pub struct ProbeChannel {
        /// Its last receipt.
        pub receipt: Receipt,
        /// The channel key's signature over a [`ProbeDisclosure`].
        pub signature: Signature,
        /// The relay's last word on what it sent. The prober is paid for this.
        pub delivery: Option<Signed<Delivery>>,
    }

    /// A relay's statement of how much it has sent to a channel's owner.
    ///
    /// Relays give it to every client unasked. A receipt cannot serve instead, since a client can sign
    /// one without downloading anything.
    pub struct Delivery {
        /// The channel that paid.
        pub channel: ChannelId,
        /// The payload sent so far, on one connection.
        pub bytes: ByteCount,
    }

    /// A prober's request that a relay serve this channel before any user's. It gives the probe away,
    /// so it is shown only once the probe is reading low.
    pub struct PriorityClaim {
        /// The epoch for which the prober is on the relay's committee.
        pub epoch: Epoch,
        /// The first channel of the connection.
        pub channel: ChannelId,
    }

    /// A channel's word that it was a probe.
    pub struct ProbeDisclosure {
        /// Whose.
        pub prober: ProberId,
        /// The epoch of the reports that disclose it.
        pub epoch: Epoch,
    }
}

document! {
    /// How one relay's score came about. With the epoch's draw, it is enough to work it out again.
    pub struct Measurement {
        /// Whose it is.
        pub relay: RelayId,
        /// Who holds each place. One prober may hold several.
        pub committee: Vec<ProberId>,
        /// What those that reported said, once each, in the committee's order.
        pub reports: Vec<ProberReport>,
        /// The lottery tickets of those that made routine pulls.
        pub tickets: Vec<(ProberId, LotteryTicket)>,
        /// What most of its last five long pulls sustained, this epoch's included. Zero is none.
        pub sustained_bps: Rate,
        /// The score, unless it was withheld.
        pub capacity_bps: Option<Rate>,
        /// The rule that set or withheld it.
        pub reason: Reason,
        /// The speed that it said it had.
        pub claim_bps: Rate,
        /// What earlier epochs had found.
        pub before: ScoreHistory,
        /// Channels that probers disclosed in earlier epochs, and that the relay has still to close.
        pub open_probe_channels: Vec<ChannelId>,
        /// Its standing in the census.
        pub census: CensusRecord,
    }

    /// One prober's figure.
    #[derive(Copy)]
    pub struct ProberReport {
        /// Who.
        #[serde(rename = "seat")]
        pub prober: ProberId,
        /// What its short probe read.
        pub bps: Rate,
        /// How the short probe went.
        pub status: ProbeStatus,
        /// What its long pull read, if it was chosen to make one.
        pub pull_bps: Option<Rate>,
    }

    /// What a row shows of the epochs before it. The scoring rule of each version may remember more.
    #[derive(Default)]
    pub struct ScoreHistory {
        /// Its last five long pulls, newest first.
        pub pulls: Vec<Pull>,
        /// What it gave in each of its IP prefix's last five pulls since it came there, newest first. A pull
        /// that it missed counts as zero.
        pub in_prefix: Vec<Rate>,
        /// What a majority of the last committee's short probes reached. Zero is none.
        pub majority_bps: Rate,
        /// How many short probes failed in each of the last two scored epochs, newest first.
        pub failures: [u8; 2],
        /// How many epochs have passed since the last pull.
        pub epochs_unpulled: u64,
    }

    /// One long pull.
    #[derive(Copy)]
    pub struct Pull {
        /// What the relay sustained.
        pub bps: Rate,
        /// What all the relays in its IP prefix sustained together.
        pub prefix_bps: Rate,
        /// What the short probe just before it read, or the last committee's if that is more and the pull found no fall.
        /// For a pull that left the relay with under three, it is what its own committee's read.
        pub probe_bps: Rate,
    }

    /// How a short probe went.
    #[derive(Copy, PartialOrd, Ord)]
    #[serde(rename_all = "snake_case")]
    pub enum ProbeStatus {
        /// The bytes came, and were right.
        Measured,
        /// They came as fast as the prober could take them, so the figure is only a floor.
        #[serde(alias = "seat_limited")]
        ProberLimited,
        /// The relay had told no validator where it is.
        NotListed,
        /// Its address is not the one that its tag stands for.
        WrongAddress,
        /// It did not answer at its address.
        Unreachable,
        /// It answered, but would not serve the channel or the request.
        Refused,
        /// It stopped sending.
        Stalled,
        /// What it sent was not what the origin sent.
        Corrupt,
    }

    /// Why a score is no higher, or is withheld.
    #[derive(Copy, PartialOrd, Ord)]
    #[serde(rename_all = "snake_case")]
    pub enum Reason {
        /// It is what long pulls sustained.
        Sustained,
        /// The same, and short probes were much faster.
        Burst,
        /// The relay delivered all that it claimed.
        Claim,
        /// This epoch's short probes read less than long pulls did.
        Majority,
        /// Several recent short probes failed.
        Unreliable,
        /// It shares a link with other relays in its IP prefix.
        SharedLink,
        /// Withheld: too few long pulls have got anything through it.
        NoPulls,
        /// Withheld: the network has too few probers.
        NoCommittee,
        /// Withheld: too few probers reported, or most of them found far less than most places did.
        NoQuorum,
        /// Withheld: too many short probes failed. The reports say how.
        Failed,
        /// Withheld: it is not measured while it keeps probers' channels open.
        #[serde(alias = "unclosed")]
        OpenProbeChannels,
    }
}

impl ScoreHistory {
    /// How many long pulls are remembered.
    pub const PULLS: usize = 5;
}

impl ProbeStatus {
    /// What it means, for the relay's operator.
    pub fn explanation(self) -> &'static str {
        match self {
            Self::Measured => "measured",
            Self::ProberLimited => "at least this: the prober's own link was full",
            Self::NotListed => "no validator had your address",
            Self::WrongAddress => "your address is not the one that you registered from",
            Self::Unreachable => "no answer at your address",
            Self::Refused => "your relay turned the prober away",
            Self::Stalled => "your relay stopped sending",
            Self::Corrupt => "the bytes arrived changed",
        }
    }

    fn remedy(self) -> &'static str {
        match self {
            Self::NotListed => "Check that the relay is running and can reach the validators.",
            Self::WrongAddress => "Restart the relay, so that it registers its new address.",
            Self::Unreachable => "Check that the relay's port is open in your firewall and router.",
            Self::Refused => {
                "A relay refuses probes while it is paused, resting or at `max_clients`, and is measured again afterwards."
            }
            Self::Corrupt => "Look for a filter or proxy that rewrites the relay's traffic.",
            Self::Measured | Self::ProberLimited | Self::Stalled => {
                "Check that the connection is steady, and that nothing else fills it."
            }
        }
    }
}

impl Measurement {
    /// What a prober said, if it reported.
    pub fn report_by(&self, prober: ProberId) -> Option<&ProberReport> {
        self.reports.iter().find(|report| report.prober == prober)
    }

    /// Each report, once for every place that its prober holds.
    pub fn reports_by_place(&self) -> impl Iterator<Item = &ProberReport> {
        self.committee.iter().filter_map(|&prober| self.report_by(prober))
    }

    /// How many different probers the committee has.
    pub fn probers(&self) -> usize {
        let is_first = |&(place, prober): &(usize, _)| !self.committee[..place].contains(prober);
        self.committee.iter().enumerate().filter(is_first).count()
    }

    /// Why the score is what it is, for the relay's operator.
    pub fn explanation(&self) -> &'static str {
        match self.reason {
            _ if self.is_held_down_by_probers() => {
                "The probers' own links were full, so the relay may be faster than they could measure."
            }
            Reason::Sustained => "This is the speed that the relay kept up in most long downloads.",
            Reason::Burst => {
                "The link is fast for a moment, but this is what it kept up in long downloads."
            }
            Reason::Claim => "Probers measured all the speed that you claim.",
            Reason::Majority => {
                "Most probers found the relay slower in this epoch than long downloads had before."
            }
            Reason::Unreliable => {
                "In the last three epochs, several probers got nothing or under half the usual speed."
            }
            Reason::SharedLink => {
                "Other relays in your IP prefix were measured at the same time, and share the speed."
            }
            Reason::NoPulls => {
                "A score needs two long downloads, or one that agrees with the short probes."
            }
            Reason::NoCommittee => "The network has too few probers to draw a committee.",
            Reason::NoQuorum if self.claim_bps == Rate::ZERO => {
                "The relay claimed no speed, so that probes would not use up its small quota."
            }
            Reason::NoQuorum => "Too few of the committee's probers reported.",
            Reason::Failed => "Too many of the committee's probers got nothing through the relay.",
            Reason::OpenProbeChannels => {
                "Probers stay away until the relay has closed their old channels."
            }
        }
    }

    /// The long pulls that the score rests on, for the relay's operator.
    pub fn pull_summary(&self) -> String {
        let new = self.reports.iter().rev().filter_map(|report| report.pull_bps);
        let old = self.before.pulls.iter().map(|pull| pull.bps);
        let rates: Vec<_> =
            new.chain(old).take(ScoreHistory::PULLS).map(|rate| rate.to_string()).collect();
        if rates.is_empty() {
            return "No prober has made a long download yet.".to_owned();
        }
        let rates = rates.join(", ");
        let median = self.sustained_bps;
        format!("The last long downloads ran at {rates}, newest first; most reached {median}.")
    }

    /// What the operator can do about it.
    pub fn remedy(&self) -> &'static str {
        match self.reason {
            _ if self.is_held_down_by_probers() => {
                "There is nothing to do at your end: the score rises when faster probers are drawn."
            }
            Reason::Sustained => "If you expected more, check your upload speed and rate limit.",
            Reason::Burst => {
                "There is nothing to do: many providers allow bursts. If the link has been upgraded, the score follows."
            }
            Reason::Claim => "If your link is faster, raise your claim, or your monthly quota.",
            Reason::Majority | Reason::Unreliable => ProbeStatus::Stalled.remedy(),
            Reason::SharedLink => "Run one relay on each link: more of them earn no more.",
            Reason::NoCommittee | Reason::NoQuorum | Reason::NoPulls => {
                "There is nothing to do: your pay is held, not lost, until the next score."
            }
            Reason::OpenProbeChannels => {
                "Let the relay run and reach the validators: it closes them itself."
            }
            Reason::Failed => {
                let failed = || self.reports.iter().filter(|report| report.bps == Rate::ZERO);
                let count = |report: &&ProberReport| {
                    failed().filter(|other| other.status == report.status).count()
                };
                failed()
                    .max_by_key(count)
                    .map_or(ProbeStatus::Stalled, |report| report.status)
                    .remedy()
            }
        }
    }

    /// Whether most of the committee could take in no more than they read, and that set the score.
    fn is_held_down_by_probers(&self) -> bool {
        let full =
            self.reports_by_place().filter(|report| report.status == ProbeStatus::ProberLimited);
        let is_measured =
            matches!(self.reason, Reason::Sustained | Reason::Majority | Reason::SharedLink);
        is_measured && 2 * full.count() > self.committee.len()
    }
}

impl Statement for Reports {
    const DOMAIN: &'static str = "tollgate/reports/4";
}

impl Statement for ProbeDisclosure {
    const DOMAIN: &'static str = "tollgate/probe/2";
}

impl Statement for PriorityClaim {
    const DOMAIN: &'static str = "tollgate/priority/1";
}

impl Statement for Delivery {
    const DOMAIN: &'static str = "tollgate/delivery/1";
}

impl Reports {
    /// The most channels that one probe may use at one relay.
    pub const CHANNELS_PER_PROBE: usize = 4;
    /// For how many epochs after its own a probe's channel can still be disclosed.
    pub const LATE_EPOCHS: u64 = 12;
    /// From version 3, so many of a prober's last epochs before an absence can be disclosed for `hold_epochs`.
    pub const AWAITED_EPOCHS: usize = 4;

    pub(crate) fn gather(&self, prober: ProberId, batch: &mut SignatureBatch) {
        for ProbeChannel { receipt, signature, delivery } in &self.channels {
            receipt.verify_in(batch);
            batch.push(
                receipt.channel.key(),
                &ProbeDisclosure { prober, epoch: self.epoch },
                signature,
            );
            if let Some(delivery) = delivery {
                delivery.verify_in(batch);
            }
        }
    }

    /// How many signatures [`Self::gather`] adds.
    pub(crate) fn signature_count(&self) -> usize {
        self.channels.iter().map(|channel| 2 + usize::from(channel.delivery.is_some())).sum()
    }
}

impl Report {
    /// A short probe that got nowhere.
    pub fn failed(relay: RelayId, status: ProbeStatus) -> Self {
        Self { relay, bps: Rate::ZERO, status, pull_bps: None }
    }
}
