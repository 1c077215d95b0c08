//! What seats measured, and what the ledger made of it.

use crate::{
    ByteCount, ChannelId, Epoch, Rate, Receipt, RelayId, SeatId, Signature, SignatureBatch, Signed,
    Statement, TurnSecret,
};

message! {
    /// Some of one seat's reports for one epoch.
    pub struct Reports {
        /// Which epoch.
        pub epoch: Epoch,
        /// The seat's secret of the epoch before, unless there was none.
        pub revealed: Option<TurnSecret>,
        /// At most one for each relay.
        pub reports: Vec<Report>,
        /// Channels that it has finished with, in this epoch or a recent one.
        pub channels: Vec<ProbeChannel>,
    }

    /// One seat's turn at one relay.
    #[derive(Copy)]
    pub struct Report {
        /// Who was measured.
        pub relay: RelayId,
        /// What it delivered.
        pub bps: Rate,
        /// How the turn went.
        pub finding: Finding,
        /// What it delivered at the end of a longer visit. Only a drawn auditor's counts.
        pub audit_bps: Option<Rate>,
        /// How far into the epoch the turn began.
        pub at_ms: u32,
    }

    /// A channel, owned up to after its turn so that the relay does not earn from it.
    pub struct ProbeChannel {
        /// Its last receipt.
        pub receipt: Receipt,
        /// The channel key's signature over a [`Probe`].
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

    /// A channel's word that it was a probe.
    pub struct Probe {
        /// Whose.
        pub seat: SeatId,
        /// The epoch of the reports that name it.
        pub epoch: Epoch,
    }
}

document! {
    /// How one relay's score came about. With the epoch's draw, it is enough to work it out again.
    pub struct Measurement {
        /// Whose it is.
        pub relay: RelayId,
        /// The seats drawn.
        pub committee: Vec<SeatId>,
        /// What those that reported said, in the committee's order.
        pub reports: Vec<Vote>,
        /// The score, unless it was withheld.
        pub capacity_bps: Option<Rate>,
        /// The rule that set or withheld it.
        pub reason: Reason,
        /// The speed that it said it had.
        pub claim_bps: Rate,
        /// What earlier epochs had found.
        pub before: Track,
        /// Channels that seats named in earlier epochs, and that the relay has still to close.
        pub unclosed: Vec<ChannelId>,
    }

    /// One seat's figure.
    #[derive(Copy)]
    pub struct Vote {
        /// Who.
        pub seat: SeatId,
        /// What it measured.
        pub bps: Rate,
        /// How its turn went.
        pub finding: Finding,
        /// What its audit found, if it was an auditor.
        pub audit_bps: Option<Rate>,
        /// How far into the epoch its turn began.
        pub at_ms: u32,
    }

    /// What the ledger remembers of a relay from one epoch to the next.
    #[derive(Default)]
    pub struct Track {
        /// What the last two committees that reached a figure found, newest first. Zero is none.
        pub measured_bps: [Rate; 2],
        /// By how much their turns fell short of the majority's figure, for the last three.
        pub shortfalls_ppm: [u64; 3],
        /// The last few audits, newest first.
        pub audits_bps: Vec<Rate>,
    }

    /// How a turn went.
    #[derive(Copy, PartialOrd, Ord)]
    #[serde(rename_all = "snake_case")]
    pub enum Finding {
        /// The bytes came, and were right.
        Measured,
        /// They came as fast as the seat could take them, so the figure is only a floor.
        SeatLimited,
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
        /// It is what a majority measured.
        Majority,
        /// The relay delivered all that it claimed.
        Claim,
        /// Several seats found it much slower than the majority did.
        Uneven,
        /// It shares a link with other relays at its address.
        SharedLink,
        /// It is a first score.
        Starter,
        /// It has risen, and a second committee has yet to agree.
        Unconfirmed,
        /// Most of the recent audits found less.
        Audited,
        /// Withheld: the network has too few seats.
        NoCommittee,
        /// Withheld: too few seats reported.
        NoQuorum,
        /// Withheld: too many turns failed. The votes say how.
        Failed,
        /// Withheld: it is not measured while it keeps seats' channels open.
        Unclosed,
    }
}

impl Finding {
    /// What it means, for the relay's operator.
    pub fn explanation(self) -> &'static str {
        match self {
            Self::Measured => "measured",
            Self::SeatLimited => "at least this: the seat's own link was full",
            Self::NotListed => "no validator had your address",
            Self::WrongAddress => "your address is not the one that you registered from",
            Self::Unreachable => "no answer at your address",
            Self::Refused => "your relay turned the seat away",
            Self::Stalled => "your relay stopped sending",
            Self::Corrupt => "the bytes arrived changed",
        }
    }

    fn remedy(self) -> &'static str {
        match self {
            Self::NotListed => "Check that the relay is running and can reach the validators.",
            Self::WrongAddress => "Restart the relay, so that it registers its new address.",
            Self::Unreachable => "Check that the relay's port is open in your firewall and router.",
            Self::Refused => "Check the relay's hours, quota and exit policy.",
            Self::Corrupt => "Look for a filter or proxy that rewrites the relay's traffic.",
            Self::Measured | Self::SeatLimited | Self::Stalled => {
                "Check that the connection is steady, and that nothing else fills it."
            }
        }
    }
}

impl Measurement {
    /// Why the score is what it is, for the relay's operator.
    pub fn explanation(&self) -> &'static str {
        match self.reason {
            Reason::Majority => "This is the speed that a majority of the committee measured.",
            Reason::Claim => "The committee measured all the speed that you claim.",
            Reason::Uneven => "Several seats found the relay much slower than the others did.",
            Reason::SharedLink => "The relays at your address share one link, and so one score.",
            Reason::Starter => "A first score is held low until a second committee agrees.",
            Reason::Unconfirmed => "The relay was faster than before; a rise takes two committees.",
            Reason::Audited => "Most recent audits found the relay slower on longer visits.",
            Reason::NoCommittee => "The network has too few probers to draw a committee.",
            Reason::NoQuorum => "Too few of the committee's seats reported.",
            Reason::Failed => "Too many of the committee's seats got nothing through the relay.",
            Reason::Unclosed => "Seats stay away until the relay has closed their old channels.",
        }
    }

    /// What the operator can do about it.
    pub fn remedy(&self) -> &'static str {
        match self.reason {
            Reason::Majority => "If you expected more, check your upload speed and rate limit.",
            Reason::Claim => "If your link is faster, raise your claim.",
            Reason::Uneven => Finding::Stalled.remedy(),
            Reason::SharedLink => "Run one relay on each link: more of them earn no more.",
            Reason::Starter | Reason::Unconfirmed => "Nothing: it rises in the next epoch.",
            Reason::Audited => "Claim what your link keeps up, not what it bursts to.",
            Reason::NoCommittee | Reason::NoQuorum => {
                "Nothing: your pay is held, not lost, until the next score."
            }
            Reason::Unclosed => {
                "Let the relay run and reach the validators: it closes them itself."
            }
            Reason::Failed => {
                let failed = || self.reports.iter().filter(|vote| vote.bps == Rate::ZERO);
                let count = |vote: &&Vote| failed().filter(|it| it.finding == vote.finding).count();
                failed().max_by_key(count).map_or(Finding::Stalled, |vote| vote.finding).remedy()
            }
        }
    }
}

impl Statement for Reports {
    const DOMAIN: &'static str = "tollgate/reports/3";
}

impl Statement for Probe {
    const DOMAIN: &'static str = "tollgate/probe/2";
}

impl Statement for Delivery {
    const DOMAIN: &'static str = "tollgate/delivery/1";
}

impl Reports {
    /// The most channels that one visit may use at one relay.
    pub const CHANNELS_A_VISIT: usize = 4;

    pub(crate) fn gather(&self, seat: SeatId, batch: &mut SignatureBatch) {
        for ProbeChannel { receipt, signature, delivery } in &self.channels {
            receipt.verify_in(batch);
            batch.push(receipt.channel.key(), &Probe { seat, epoch: self.epoch }, signature);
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
    /// A turn that got nowhere.
    pub fn failed(relay: RelayId, finding: Finding, at_ms: u32) -> Self {
        Self { relay, bps: Rate::ZERO, finding, audit_bps: None, at_ms }
    }
}
