//! What a seed decides: who is in the world, on what links, and what goes wrong when.

use std::fmt::{self, Display, Formatter};
use std::ops::Range;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use tollgate_client::Hops;
use tollgate_testkit::net::{Access, Filter, Shape};

/// The longest that a user may get nothing while it has no channel, and could buy one.
pub const LOCKOUT_BOUND: Duration = Duration::from_secs(60);
/// When faults may begin, in seconds, and by when they have all ended.
const FAULTS_BEGIN: Range<f64> = 20.0..140.0;
const CALM: Duration = Duration::from_secs(170);
const HOUR: Duration = Duration::from_secs(3600);

#[derive(Debug)]
pub struct Plan {
    pub epoch: Duration,
    pub relays: Vec<RelayPlan>,
    pub users: Vec<UserPlan>,
    pub probers: usize,
    pub faults: Vec<Episode>,
    pub users_leave: Duration,
}

#[derive(Clone, Debug)]
pub struct RelayPlan {
    pub access: Access,
    pub claim_mbps: f64,
    pub is_exit: bool,
    /// The share of its link that it gives to users, if it keeps the rest for probes.
    pub throttle: Option<f64>,
}

#[derive(Clone, Debug)]
pub struct UserPlan {
    pub access: Access,
    pub arrives: Duration,
    pub hops: Hops,
    /// It keeps each of them, independently of the others.
    pub habits: Vec<Habit>,
    pub first_channel_mib: u64,
    /// The relays in its invitation.
    pub invited_to: Vec<usize>,
    /// Whether it also has the network file, and so tries the validators directly.
    pub knows_validators: bool,
}

/// What a user does besides small requests.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Habit {
    /// Begins one download after another, and cancels each within seconds.
    Cancel,
    Chat,
    Browse,
    /// Opens dozens of connections at once.
    Crowd,
    Download,
    Upload,
    /// Begins long downloads and uploads, and gives them up halfway.
    GiveUp,
    /// Uploads to several sites at once, which stop reading for a while.
    UploadToDeafSites,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    Origin,
    Validators,
    Relay(usize),
    User(usize),
    Prober(usize),
}

#[derive(Debug)]
pub struct Episode {
    pub during: Range<Duration>,
    pub fault: Fault,
}

#[derive(Clone, Debug)]
pub enum Fault {
    /// The validators make no blocks.
    NoQuorum,
    /// A firewall stands between the two groups: a partition, or a censor.
    Separate(Vec<Node>, Vec<Node>, Filter),
    /// Other traffic leaves a node this share of its uplink, and it loses more packets.
    Congest { node: Node, share: f64, loss: f64 },
    /// Every user downloads as much as it can, and newcomers join in.
    Stampede,
    /// A process ends, and starts again from its files when the episode is over.
    Restart(Node, Exit),
    /// A machine moves, and nobody is told.
    ChangeAddress(Node, Move),
    /// Users switch off, and this much time passes before the plan goes on.
    Lull(Duration),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Move {
    WithinPrefix,
    /// A relay then needs a certificate that only a quorum can sign.
    ToNewPrefix,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Exit {
    /// It is asked to stop.
    Stop,
    /// It is killed, and its machine closes its sockets.
    Kill,
    /// Its machine forgets its sockets too.
    Reboot,
}

impl Plan {
    /// A small world in which much goes wrong.
    pub fn with_faults(seed: u64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let relays: Vec<_> = (0..rng.random_range(3..=5)).map(|place| relay(rng, place)).collect();
        let users = (0..rng.random_range(3..=5)).map(|_| user(rng, relays.len())).collect();
        let (epoch, probers) = pick(rng, &[(60, 0), (60, 0), (60, 3), (600, 0)]);
        let probers = if epoch == 600 && rng.random_bool(0.4) { 3 } else { probers };
        let mut plan = Self {
            epoch: Duration::from_secs(epoch),
            relays,
            users,
            probers,
            faults: Vec::new(),
            // Long enough after the last fault for any bound to run out.
            users_leave: CALM + LOCKOUT_BOUND + Duration::from_secs(5),
        };
        if epoch == 600 && probers > 0 {
            // Nobody is probed in the first epoch, and the second has pulls of the real length.
            plan.add_instant(Duration::from_secs(4), Fault::Lull(Duration::from_secs(560)));
        }
        // Promise 5 is about partitions, so most worlds have a long one for other faults to fall in.
        if rng.random_bool(0.8) {
            let start = seconds(rng, 25.0..80.0);
            let during = start..CALM.min(start + seconds(rng, 40.0..120.0));
            let fault = if rng.random_bool(0.7) { Fault::NoQuorum } else { plan.ledger_cut(rng) };
            let early = start + seconds(rng, 0.0..20.0);
            match rng.random_range(0..8) {
                0 if matches!(fault, Fault::NoQuorum) => {
                    plan.add_instant(early, Fault::Lull(rng.random_range(24..96) * HOUR));
                }
                1 => {
                    let relay = Node::Relay(rng.random_range(0..plan.relays.len()));
                    plan.add_instant(early, Fault::ChangeAddress(relay, Move::WithinPrefix));
                }
                _ => {}
            }
            plan.faults.push(Episode { during, fault });
        }
        for _ in 0..rng.random_range(3..=8) {
            plan.add_fault(rng);
        }
        plan.faults.sort_by_key(|episode| episode.during.start);
        plan
    }

    /// A larger world with no faults, in which the first two exits throttle users to this share of
    /// their links.
    pub fn market(seed: u64, throttle: f64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let relay = |place| {
            let mut relay = relay(rng, 0);
            relay.access.up.mbps = 10.0;
            relay.access.down.mbps = 40.0;
            RelayPlan { claim_mbps: 10.0, throttle: (place < 2).then_some(throttle), ..relay }
        };
        let relays: Vec<_> = (0..8).map(relay).collect();
        let user = |_| {
            let mut user = user(rng, relays.len());
            user.access.down.mbps = 30.0;
            user.invited_to = (0..relays.len()).sample(rng, 3);
            let habits = vec![pick(rng, &[Habit::Browse, Habit::Download])];
            UserPlan { hops: Hops::Auto, habits, first_channel_mib: 64, ..user }
        };
        Self {
            epoch: Duration::from_secs(60),
            users: (0..12).map(user).collect(),
            relays,
            probers: 3,
            faults: Vec::new(),
            users_leave: Duration::from_secs(360),
        }
    }

    /// In the order in which their machines are attached.
    pub fn nodes(&self) -> Vec<Node> {
        let mut nodes = vec![Node::Origin, Node::Validators];
        nodes.extend(self.relay_nodes());
        nodes.extend(self.user_nodes());
        nodes.extend((0..self.probers).map(Node::Prober));
        nodes
    }

    pub fn access(&self, node: Node) -> Access {
        let link = Shape { mbps: 1000.0, queue: Duration::from_millis(20), loss: 0.0 };
        match node {
            Node::Relay(relay) => self.relays[relay].access,
            Node::User(user) => self.users[user].access,
            _ => Access {
                up: link,
                down: link,
                delay: Duration::from_millis(10),
                caps_backoff: true,
            },
        }
    }

    fn relay_nodes(&self) -> Vec<Node> {
        (0..self.relays.len()).map(Node::Relay).collect()
    }

    fn user_nodes(&self) -> Vec<Node> {
        (0..self.users.len()).map(Node::User).collect()
    }

    fn ledger_cut(&self, rng: &mut SmallRng) -> Fault {
        let relays = if rng.random() { self.relay_nodes() } else { some(rng, self.relay_nodes()) };
        Fault::Separate(relays, vec![Node::Validators], Filter::Drop)
    }

    fn add_instant(&mut self, at: Duration, fault: Fault) {
        self.faults.push(Episode { during: at..at, fault });
    }

    fn add_fault(&mut self, rng: &mut SmallRng) {
        let start = seconds(rng, FAULTS_BEGIN);
        let relay = Node::Relay(rng.random_range(0..self.relays.len()));
        let user = Node::User(rng.random_range(0..self.users.len()));
        let either = pick(rng, &[relay, user]);
        let exit = pick(rng, &[Exit::Stop, Exit::Kill, Exit::Reboot]);
        let (fault, longest) = match rng.random_range(0..14) {
            0 => (Fault::NoQuorum, 60.0),
            1 => (self.ledger_cut(rng), 60.0),
            2 => {
                // Web sites stay within everybody's reach.
                let (a, b) = self.nodes().into_iter().skip(1).partition(|_| rng.random());
                (Fault::Separate(a, b, Filter::Drop), 60.0)
            }
            3..=5 => {
                let filter = pick(rng, &[Filter::Drop, Filter::Reset]);
                let relays = some(rng, self.relay_nodes());
                (Fault::Separate(some(rng, self.user_nodes()), relays, filter), 90.0)
            }
            6 => (Fault::Separate(vec![either], self.nodes(), Filter::Drop), 25.0),
            7 | 8 => {
                let node = pick(rng, &[relay, relay, user]);
                let least_share = 0.3 / self.access(node).up.mbps;
                let share = log_uniform(rng, 0.05..1.0).max(least_share);
                (Fault::Congest { node, share, loss: pick(rng, &[0.0, 0.03, 0.15]) }, 70.0)
            }
            9 => {
                for _ in 0..pick(rng, &[0, 1, 3, 12]) {
                    let arrives = start + seconds(rng, 0.0..10.0);
                    self.users.push(UserPlan { arrives, ..self::user(rng, self.relays.len()) });
                }
                (Fault::Stampede, 50.0)
            }
            10 => (Fault::Restart(relay, exit), 40.0),
            11 | 12 => (Fault::Restart(user, exit), 10.0),
            _ => (Fault::ChangeAddress(pick(rng, &[relay, user, user]), Move::ToNewPrefix), 2.0),
        };
        let during = start..CALM.min(start + seconds(rng, 1.0..longest));
        self.faults.push(Episode { during, fault });
    }
}

impl Display for RelayPlan {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let role = if self.is_exit { "exit" } else { "not an exit" };
        write!(f, "{role}, claims {:.1} Mbps; {}", self.claim_mbps, self.access)
    }
}

impl Display for UserPlan {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { access, hops, habits, first_channel_mib: mib, invited_to, .. } = self;
        write!(
            f,
            "{habits:?}, hops {hops:?}, {mib} MiB channels, invited to {invited_to:?}; {access}"
        )
    }
}

fn relay(rng: &mut SmallRng, place: usize) -> RelayPlan {
    let mbps = log_uniform(rng, 1.5..12.0);
    let queue = Duration::from_millis(pick(rng, &[30, 100, 350]));
    let up = Shape { mbps, queue, loss: 0.0 };
    let down = Shape { mbps: 4.0 * mbps, ..up };
    RelayPlan {
        access: Access { up, down, delay: seconds(rng, 0.005..0.06), caps_backoff: rng.random() },
        claim_mbps: mbps * pick(rng, &[1.0, 1.0, 3.0]),
        is_exit: place < 2 || rng.random(),
        throttle: None,
    }
}

fn user(rng: &mut SmallRng, relays: usize) -> UserPlan {
    use Habit::{Browse, Cancel, Chat, Crowd, Download, GiveUp, Upload, UploadToDeafSites};
    let mut habits = vec![pick(rng, &[Chat, Browse, Browse, Download, Upload])];
    if rng.random_bool(0.5) {
        habits.push(pick(rng, &[Cancel, Crowd, GiveUp, UploadToDeafSites]));
    }
    let queue = Duration::from_millis(pick(rng, &[50, 200]));
    let loss = pick(rng, &[0.0, 0.0, 0.015]);
    let down = Shape { mbps: log_uniform(rng, 2.0..30.0), queue, loss };
    let up = Shape { mbps: (down.mbps / 4.0).max(1.0), ..down };
    let delay = Duration::from_secs_f64(log_uniform(rng, 0.01..0.3));
    // Like a real invitation, it leads with an exit.
    let exit = rng.random_range(0..2);
    let mut invited_to = vec![exit];
    invited_to.extend((0..relays).filter(|relay| *relay != exit).sample(rng, 2));
    UserPlan {
        access: Access { up, down, delay, caps_backoff: rng.random() },
        arrives: seconds(rng, 5.0..15.0),
        hops: pick(rng, &[Hops::Auto, Hops::One, Hops::Two]),
        habits,
        first_channel_mib: pick(rng, &[4, 16, 64, 64]),
        invited_to,
        knows_validators: rng.random_bool(0.25),
    }
}

fn pick<T: Copy>(rng: &mut SmallRng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there are choices")
}

/// At least one of them, and perhaps all.
fn some(rng: &mut SmallRng, nodes: Vec<Node>) -> Vec<Node> {
    let count = rng.random_range(1..=nodes.len());
    let mut chosen = nodes.into_iter().sample(rng, count);
    chosen.sort();
    chosen
}

fn seconds(rng: &mut SmallRng, range: Range<f64>) -> Duration {
    Duration::from_millis((1000.0 * rng.random_range(range)) as u64)
}

fn log_uniform(rng: &mut SmallRng, range: Range<f64>) -> f64 {
    rng.random_range(range.start.ln()..range.end.ln()).exp()
}
