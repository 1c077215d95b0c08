//! One of everything that the specification describes, made from fixed secrets.
//!
//! Numbers that lie side by side differ, so that a decoder which swaps two fields is caught.

use std::net::IpAddr;

use tollgate_protocol::merkle::Tree;
use tollgate_protocol::testing::Authority;
use tollgate_protocol::*;
use tollgate_session::wire::{Attach, Binding};
use tollgate_transport::tls::TlsIdentity;
use tollgate_wallet::{Gift, Introduction, Invitation};

pub const EPOCH: Epoch = Epoch(2020);
pub const ERA: EraNumber = EraNumber::GENESIS;
pub const BINDING: Binding = Binding([9; 32]);
pub const CHALLENGE: Challenge = Challenge { seed: 0x0102_0304_0506_0708_090a, hashes: 1000 };

/// A network with one wallet, one relay and one prober.
pub struct Examples {
    pub authority: Authority,
    pub wallet: SecretKey,
    pub relay: SecretKey,
    pub prober: SecretKey,
}

impl Examples {
    pub fn new() -> Self {
        let wallet = SecretKey::from_seed([1; 32]);
        let accounts = vec![Allocation { account: wallet.id(), amount: Amount(1 << 40) }];
        Self {
            authority: Authority::new(Params::for_epoch_ms(600_000), accounts),
            wallet,
            relay: SecretKey::from_seed([2; 32]),
            prober: SecretKey::from_seed([3; 32]),
        }
    }

    pub fn network(&self) -> NetworkId {
        self.authority.network().id()
    }

    pub fn sign<T: Statement>(&self, key: &SecretKey, statement: T) -> Signed<T> {
        Signed::new(self.network(), key, statement)
    }

    pub fn endpoint(&self) -> Endpoint {
        let id = self.authority.network().genesis().validators[1];
        Endpoint { id, peers: "v.example.org:7000".into(), api: "v.example.org:7001".into() }
    }

    pub fn predecessor(&self) -> Predecessor {
        Predecessor {
            genesis: self.network(),
            key: self.authority.network().genesis().key,
            unsettled: EPOCH,
            undrawn: EPOCH.next(),
            handover: Digest([4; 32]),
        }
    }

    pub fn note_key(&self, index: u8) -> SecretKey {
        SecretKey::from_seed([0x40 + index; 32])
    }

    pub fn purse(&self) -> SecretKey {
        SecretKey::from_seed([0x50; 32])
    }

    pub fn note_request(&self, index: u8) -> NoteRequest {
        let blinded = BlindedNote::new(&self.note_key(index), ERA).blind(self.network());
        NoteRequest { denomination: Denomination::LARGEST, blinded }
    }

    pub fn withdrawal(&self) -> Transaction {
        let gift = SecretKey::from_seed([0x51; 32]);
        let consent = gift.sign(self.network(), &Consent { to: self.wallet.id() });
        let action = Action::Withdraw(Withdrawal {
            era: ERA,
            notes: vec![self.note_request(0), self.note_request(1)],
            memo: Some(Memo([0x52; 64])),
            gift: Some((gift.id(), consent)),
        });
        let tx = AccountTx { nonce: 5, valid_through: EPOCH.plus(6), action };
        Transaction::Account(self.sign(&self.wallet, tx))
    }

    pub fn reclaim(&self) -> Transaction {
        let notes = [(ERA.into(), self.note_key(0)), (Keyset::Generation(2), self.note_key(1))];
        Transaction::Reclaim(Reclaim::new(self.network(), self.wallet.id(), &notes))
    }

    fn pay(&self, nonce: u64, indexes: &[u8], purchase: Purchase) -> (Transaction, SecretKey) {
        let with_note = |key| (self.authority.note(&key, Denomination::LARGEST), key);
        let notes: Vec<_> = indexes.iter().map(|&index| with_note(self.note_key(index))).collect();
        let purse = self.purse();
        Pay::new(self.network(), purse.id(), EPOCH.plus(3), nonce, &notes, purchase)
            .sign(self.network(), &purse)
    }

    pub fn opening(&self) -> Transaction {
        self.pay(
            7,
            &[0],
            Purchase::Channel { relay: self.relay.id(), deposit: ByteCount(63 << 20) },
        )
        .0
    }

    pub fn channel(&self) -> SecretKey {
        Pay::key_for(&self.purse(), EPOCH.plus(3), 7)
    }

    pub fn channel_proof(&self) -> Proof {
        let terms = ChannelTerms {
            id: self.channel().id(),
            relay: self.relay.id(),
            deposit: ByteCount(63 << 20),
            expires: EPOCH.plus(144),
        };
        let state = ChannelState { terms, saved: ByteCount::ZERO, closed: false };
        self.prove(&self.opening(), TxResult::Channels(vec![Some(state)]))
    }

    /// Puts an outcome sixth of six, so that its path has a left sibling and a level with none.
    pub fn prove(&self, transaction: &Transaction, result: TxResult) -> Proof {
        let other = Outcome { transaction: Digest::ZERO, result: TxResult::Drawn(EPOCH) };
        let outcome = Outcome { transaction: transaction.digest(), result };
        let mut outcomes = vec![other; 5];
        outcomes.push(outcome.clone());
        let tree = Tree::new(&outcomes);
        let checkpoint = Checkpoint {
            height: 3_000_000,
            time: Timestamp(1_800_000_123_456),
            epoch: EPOCH,
            epoch_ends: Timestamp(1_800_000_600_000),
            settled: EPOCH.previous(),
            outcomes: tree.root(),
            version: Version::SECOND,
            upgrade_at: Some(EPOCH.plus(144)),
        };
        Proof::new(outcome, tree.path(5).unwrap(), self.authority.certify(checkpoint))
    }

    pub fn receipt(&self) -> Receipt {
        *Receipt::sign(self.network(), &self.channel(), ByteCount(1_234_567))
    }

    pub fn attach(&self) -> Attach {
        Attach {
            channel: self.channel().id(),
            proof: self.channel_proof(),
            signature: self.channel().sign(self.network(), &BINDING),
            receipt: Some(self.receipt()),
        }
    }

    pub fn delivery(&self) -> Signed<Delivery> {
        self.sign(&self.relay, Delivery { channel: self.channel().id(), bytes: ByteCount(1 << 20) })
    }

    pub fn discover(&self) -> Signed<Discover> {
        let (payment, key) = self.pay(8, &[], Purchase::Pass);
        let pass = self.prove(&payment, TxResult::Pass(key.public()));
        self.sign(&key, Discover { pass })
    }

    pub fn tls_identity(&self) -> TlsIdentity {
        let site = Some("www.example.com".parse().unwrap());
        TlsIdentity::derive(&self.relay, &(), Disguise { site, browser: BrowserId::FIREFOX })
    }

    pub fn contact(&self) -> Contact {
        self.tls_identity().info.contact(self.relay.id(), "198.51.100.7:443".parse().unwrap())
    }

    pub fn prefix(&self) -> Certified<RoutedPrefix> {
        self.authority.certify(RoutedPrefix::of(self.address()))
    }

    pub fn sighting(&self) -> Signed<Sighting> {
        let sighting = Sighting { relay: self.relay.id(), address: IpPrefix::of(self.address()) };
        self.sign(&Authority::validator_key(), sighting)
    }

    pub fn mirror_list(&self) -> Signed<MirrorList> {
        let mirrors = vec!["https://example.org/path".parse().unwrap()];
        self.sign(&Authority::validator_key(), MirrorList { epoch: Epoch(3), mirrors })
    }

    pub fn usage_report(&self) -> Signed<tollgate_protocol::UsageReport> {
        let users = vec![(tollgate_protocol::Country::parse("IR").unwrap(), 8)];
        self.sign(&self.relay, tollgate_protocol::UsageReport { traffic: Rate::mbps(2), users })
    }

    pub fn blocking_report(&self) -> Signed<BlockingReport> {
        let blocked = Some(Blocked { since: Timestamp(1), complaints: 2 });
        self.sign(&self.relay, BlockingReport { time: Timestamp(3), blocked })
    }

    pub fn address(&self) -> IpAddr {
        self.contact().address.ip()
    }

    pub fn descriptor(&self) -> Signed<Descriptor> {
        let allow_hosts = ["example.org", "203.0.113.0/24"].map(|host| host.parse().unwrap());
        let exit = ExitPolicy {
            allow_ports: vec![80, 443],
            deny_ports: vec![25],
            allow_hosts: allow_hosts.into(),
        };
        let descriptor = Descriptor {
            contact: self.contact(),
            exit: Some(exit),
            prefix: Some(self.prefix()),
            serial: 7,
        };
        self.sign(&self.relay, descriptor)
    }

    pub fn gift(&self) -> Gift {
        borsh::from_slice(&codec::encode(&([5u8; 16], Amount(1 << 30)))).unwrap()
    }

    pub fn invitation(&self) -> Invitation {
        let via = Rendezvous {
            relay: tollgate_protocol::RelayId([8; 32]),
            address: "[2001:db8::1]:8443".parse().unwrap(),
            pin: Digest([6; 32]),
            bridge_secret: BridgeSecret([7; 16]),
            disguise: Disguise::default(),
        };
        let behind_nat = Contact { via: Some(via), ..self.contact() };
        let relays = vec![
            Introduction { contact: self.contact(), exit: true },
            Introduction { contact: behind_nat, exit: false },
        ];
        Invitation { gift: Some(self.gift()), ..Invitation::new(self.network(), relays) }
    }

    pub fn draw(&self) -> DrawProof {
        let relay = RosterRelay::new(self.relay.id(), Rate::mbps(50), self.prefix().tag());
        let prober = RosterProber::new(self.prober.id(), Amount(1 << 37), Rate::mbps(900));
        let relay = RosterRelay { expected: Rate::mbps(40), pulls: 3, priority: 20, ..relay };
        let roster = Roster { epoch: EPOCH, relays: vec![relay], probers: vec![prober] };
        DrawProof { beacon: self.authority.certify(roster.beacon()), roster }
    }

    pub fn reports(&self) -> Signed<Reports> {
        let disclosure = ProbeDisclosure { prober: self.prober.id(), epoch: EPOCH };
        let channel = ProbeChannel {
            receipt: self.receipt(),
            signature: self.channel().sign(self.network(), &disclosure),
            delivery: Some(self.delivery()),
        };
        let ProberReport { bps, status, pull_bps, .. } = self.measurement().reports[0];
        let reports = vec![Report { relay: self.relay.id(), bps, status, pull_bps }];
        let ticket = Some(self.ticket());
        self.sign(&self.prober, Reports { epoch: EPOCH, ticket, reports, channels: vec![channel] })
    }

    pub fn measurement(&self) -> Measurement {
        let prober = self.prober.id();
        let status = ProbeStatus::Measured;
        let pull =
            Pull { bps: Rate::mbps(40), prefix_bps: Rate::mbps(41), probe_bps: Rate::mbps(42) };
        Measurement {
            relay: self.relay.id(),
            committee: vec![prober],
            reports: vec![ProberReport {
                prober,
                bps: Rate::mbps(43),
                status,
                pull_bps: Some(pull.bps),
            }],
            tickets: vec![(prober, self.ticket())],
            sustained_bps: pull.bps,
            capacity_bps: Some(pull.bps),
            reason: Reason::Sustained,
            claim_bps: Rate::mbps(50),
            before: ScoreHistory {
                pulls: vec![pull],
                in_prefix: vec![pull.bps],
                majority_bps: Rate::mbps(44),
                failures: [1, 0],
                epochs_unpulled: 9,
            },
            open_probe_channels: vec![self.channel().id()],
            census: Default::default(),
        }
    }

    pub fn payout(&self) -> Payout {
        Payout {
            relay: self.relay.id(),
            signed_bytes: ByteCount(3_300_000_000),
            probe_bytes: ByteCount(200_000_000),
            returned_bytes: ByteCount(1_000),
            paid_bytes: ByteCount(3_000_000_000),
            burned_bytes: ByteCount::ZERO,
            held_bytes: ByteCount(100_000_000),
            spare_cap_bytes: ByteCount::ZERO,
            amount: Amount(2_940_000_000),
            fee: Amount(60_000_000),
            capacity_bps: Some(Rate::mbps(40)),
            measured_epoch: Some(EPOCH),
            dealt_bps: Some(Rate::mbps(40)),
        }
    }

    pub fn summary(&self) -> Certified<EpochSummary> {
        let [accounts, notes, escrow, held, staked, fees, burned] =
            [7, 6, 5, 4, 3, 2, 1].map(Amount);
        self.authority.certify(EpochSummary {
            epoch: EPOCH,
            start_ms: Timestamp(1_800_000_000_000),
            end_ms: Timestamp(1_800_000_600_000),
            previous: Digest([8; 32]),
            payouts: Tree::new(&[self.payout()]).root(),
            probes: Tree::new(&[self.measurement()]).root(),
            supply: Supply { accounts, notes, escrow, held, staked, fees, burned },
            version: Version::SECOND,
        })
    }

    pub fn row_proof<R: Row>(&self, row: R) -> RowProof<R> {
        let path = Tree::new(&[&row]).path(0).unwrap();
        RowProof::new(row, path, self.summary())
    }

    fn ticket(&self) -> LotteryTicket {
        Lottery::enter(&self.prober, self.draw().beacon.signature().randomness()).ticket()
    }
}
