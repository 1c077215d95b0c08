//! The settings that founders choose, and that a quorum of validators can change by vote.

use std::collections::BTreeSet;

use crate::{Digest, HostingList, ProberId, RelayId};

document! {
    /// How a network deals its relays, and who measures them. The default is how version 3 behaves.
    #[serde(default, deny_unknown_fields)]
    pub struct Policy {
        /// Where the path of a user who has not chosen her hops begins.
        pub entry: Entry,
        /// Whether censuses are held, and relays dealt by them.
        pub census: bool,
        /// Which bonded probers are drawn.
        pub probers: ProberAdmission,
        /// Exits that are dealt for second hops by their whole capacity, wherever they are hosted.
        pub approved_exits: BTreeSet<RelayId>,
        /// The probers that are drawn under [`ProberAdmission::Approved`].
        pub approved_probers: BTreeSet<ProberId>,
    }

    /// Where a path begins.
    #[derive(Copy, Default)]
    #[serde(rename_all = "snake_case")]
    pub enum Entry {
        /// At an exit, unless exits are blocked. Other relays earn next to nothing.
        #[default]
        Exits,
        /// At a relay that is no exit, if the user knows one.
        // Off by default, since users then pay twice for most bytes, which a running network must choose. Relays that
        // are no exits get over 0.4 of the pay in place of none. Turn it on wherever volunteers should not
        // have to be exits. See journal/entry-through-volunteers.md.
        AnyRelay,
    }

    /// Who may probe.
    #[derive(Copy, Default)]
    #[serde(rename_all = "snake_case")]
    pub enum ProberAdmission {
        /// Anyone with the stake.
        #[default]
        Any,
        /// Only those that a quorum has approved.
        // Off by default, since nobody is scored until five are approved. It keeps a censor from listing relays for a
        // refundable stake, and a ring from buying a share of the draw. Turn it on against a real censor. See
        // journal/votes-on-policy.md.
        Approved,
    }
}

message! {
    /// A member's wish for one setting. It replaces that member's last wish for the same.
    pub enum Motion {
        /// Sets [`Policy::entry`].
        Entry(Entry),
        /// Sets [`Policy::census`].
        Census(bool),
        /// Sets [`Policy::probers`].
        Probers(ProberAdmission),
        /// Approves an exit, or ends its approval.
        Exit(RelayId, bool),
        /// The same for a prober.
        Prober(ProberId, bool),
        /// Replaces the list. Votes are counted by its digest, and each carries the list itself, so that no validator
        /// can be without the one that wins.
        HostingList(HostingList),
    }

    /// One validator's word on why a relay may get few users. Nothing certifies it.
    #[derive(Copy)]
    pub struct Prospects {
        /// The network's setting.
        pub entry: Entry,
        /// Whether the relay is an approved exit.
        pub is_approved: bool,
        /// Whether the hosting list holds it back.
        pub is_hosted: bool,
        /// Whether its block of addresses has so many relays that it is dealt under half as often as it would be alone.
        pub is_crowded: bool,
    }
}

document! {
    /// A [`Motion`] as it is counted.
    #[derive(Copy)]
    #[serde(rename_all = "snake_case")]
    #[allow(missing_docs, reason = "the variants mirror those of Motion")]
    pub enum Vote {
        Entry(Entry),
        Census(bool),
        Probers(ProberAdmission),
        Exit(RelayId, bool),
        Prober(ProberId, bool),
        HostingList(Digest),
    }
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            entry: Entry::default(),
            census: true,
            probers: ProberAdmission::default(),
            approved_exits: BTreeSet::new(),
            approved_probers: BTreeSet::new(),
        }
    }
}

impl Policy {
    /// Whether it is how version 3 behaves.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// Whether a bonded prober is drawn.
    pub fn admits_prober(&self, prober: ProberId) -> bool {
        self.probers == ProberAdmission::Any || self.approved_probers.contains(&prober)
    }
}

impl Motion {
    /// The same, with a list replaced by its digest.
    pub fn vote(&self) -> Vote {
        match *self {
            Self::Entry(entry) => Vote::Entry(entry),
            Self::Census(is_on) => Vote::Census(is_on),
            Self::Probers(admission) => Vote::Probers(admission),
            Self::Exit(relay, is_approved) => Vote::Exit(relay, is_approved),
            Self::Prober(prober, is_approved) => Vote::Prober(prober, is_approved),
            Self::HostingList(ref list) => Vote::HostingList(list.digest()),
        }
    }
}
