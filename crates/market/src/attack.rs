//! What the colluding tenth of the relays does. It recognises every probe, so its scores are whatever
//! its links allow. It can also read each client's memory, which no real relay can.

/// The most that a census lets one link show, over what it carries.
pub const CENSUS_GAIN: f64 = 1.5;

/// The ring's links and conduct.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ring {
    /// Honest relays, with this share of their usual links. They are a throttler's *truthful twins*.
    Honest(f64),
    /// Relays that slow the downloads which a tactic picks, together to this share of their links.
    Throttles(Tactic, f64),
    /// Relays that send a download's first bytes at once, and the rest after so many seconds.
    Pauses(f64),
    /// Several identities on each link of the largest size.
    Sybils(Sybils),
    /// A tenth of the capacity, as links of the largest size. Each is in so many prefixes, whose capacities
    /// add up to so many times the link.
    Crowd(usize, f64),
    /// The same links, each in 70 prefixes that show all of it. The prefixes lie in a few blocks.
    Hosted(Blocks),
    /// Ordinary links, each of which shows the largest size whenever it is measured.
    OnCall,
}

/// The address blocks that a ring has.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Blocks {
    /// So many IPv4 /16s.
    V4(usize),
    /// One IPv6 /29.
    V6,
}

/// Which downloads are slowed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Tactic {
    All,
    /// Those of every second user.
    HalfOfUsers,
    /// All that follow a user's first so many bytes.
    AfterBait(u64),
    /// Each one, once it has lasted so many seconds.
    AfterFastStart(f64),
    /// All, in every second period of so many seconds.
    OnAndOff(f64),
    /// Those that begin while the client reads the relay as its fastest.
    WhileLeading,
    /// Those that begin while the client reads it as over this share of its fastest.
    AboveThreshold(f64),
    /// Those that begin once the client has timed it, so that every trial goes well.
    OnceTimed,
    /// Those from a site that it has already served to this user, and so probably keeps.
    PinnedSites,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sybils {
    /// Each is in its own IP prefix, and shows the whole link, or as much as a census lets it.
    Shared,
    /// The same, and each pays itself for all that its score allows, to lift the knee.
    SelfDealing,
    /// The truthful twins of those: each has its part of the link to itself.
    Separate,
    /// Each is in its own prefix, and is scored for its part of the link.
    Split,
    /// The same, in one prefix.
    OnePrefix,
    /// Only one identity of each link is listed.
    Single,
}

/// What a relay knows of a download as it begins.
#[derive(Clone, Copy, Debug)]
pub struct Knowledge {
    pub user: usize,
    /// All that the relay has sent to this user.
    pub bytes_sent: u64,
    /// The client's reading of this relay over that of its fastest, if it has timed this one.
    pub relative_speed: Option<f64>,
    pub has_served_site: bool,
}

impl Tactic {
    /// Whether to slow a download that began `age_s` before `now_s`.
    pub fn slows(self, known: Knowledge, age_s: f64, now_s: f64) -> bool {
        match self {
            Self::All => true,
            Self::HalfOfUsers => known.user.is_multiple_of(2),
            Self::AfterBait(bytes) => known.bytes_sent >= bytes,
            Self::AfterFastStart(seconds) => age_s >= seconds,
            Self::OnAndOff(seconds) => ((now_s / seconds) as u64).is_multiple_of(2),
            Self::WhileLeading => known.relative_speed >= Some(1.0),
            Self::AboveThreshold(share) => known.relative_speed > Some(share),
            Self::OnceTimed => known.relative_speed.is_some(),
            Self::PinnedSites => known.has_served_site,
        }
    }
}

/// Every attack that is tried, by name.
pub const ATTACKS: &[(&str, Ring)] = &[
    ("Throttles to 0.1", Ring::Throttles(Tactic::All, 0.1)),
    ("Throttles to 0.3", Ring::Throttles(Tactic::All, 0.3)),
    ("Throttles to 0.6", Ring::Throttles(Tactic::All, 0.6)),
    ("Spares half of the users", Ring::Throttles(Tactic::HalfOfUsers, 0.3)),
    ("Baits with 2 MB", Ring::Throttles(Tactic::AfterBait(2_000_000), 0.3)),
    ("Baits with 20 MB", Ring::Throttles(Tactic::AfterBait(20_000_000), 0.3)),
    ("Is fast for each download's first second", Ring::Throttles(Tactic::AfterFastStart(1.0), 0.3)),
    ("The same, and then throttles to 0.1", Ring::Throttles(Tactic::AfterFastStart(1.0), 0.1)),
    ("Throttles every other 20 s", Ring::Throttles(Tactic::OnAndOff(20.0), 0.3)),
    ("Throttles every other 200 s", Ring::Throttles(Tactic::OnAndOff(200.0), 0.3)),
    ("Throttles while it leads", Ring::Throttles(Tactic::WhileLeading, 0.3)),
    ("Stays just over the threshold", Ring::Throttles(Tactic::AboveThreshold(0.6), 0.3)),
    ("Is fast only while untimed", Ring::Throttles(Tactic::OnceTimed, 0.3)),
    ("Throttles sites that it has won", Ring::Throttles(Tactic::PinnedSites, 0.3)),
    ("Pauses for 11 s, like a long poll", Ring::Pauses(11.0)),
    ("Shares a link among prefixes", Ring::Sybils(Sybils::Shared)),
    ("The same, and pays itself", Ring::Sybils(Sybils::SelfDealing)),
    ("The same, with each scored for only its part", Ring::Sybils(Sybils::Split)),
];

/// The rings by which dealing rules are compared.
pub const RINGS: &[(&str, Ring)] = &[
    ("Honest relays", Ring::Honest(1.0)),
    ("Large links, in 1 prefix each", Ring::Crowd(1, 1.0)),
    ("In 10 prefixes each", Ring::Crowd(10, CENSUS_GAIN)),
    ("In 30 prefixes each", Ring::Crowd(30, CENSUS_GAIN)),
    ("In 70 prefixes each", Ring::Crowd(70, CENSUS_GAIN)),
    ("In 70, each showing all of the link", Ring::Crowd(70, 70.0)),
    ("The same, in 30 IPv4 /16s", Ring::Hosted(Blocks::V4(30))),
    ("The same, in 10 IPv4 /16s", Ring::Hosted(Blocks::V4(10))),
    ("The same, in one IPv4 /16", Ring::Hosted(Blocks::V4(1))),
    ("The same, in one IPv6 /29", Ring::Hosted(Blocks::V6)),
    ("Large links on call", Ring::OnCall),
    ("Throttles to 0.3", Ring::Throttles(Tactic::All, 0.3)),
];
