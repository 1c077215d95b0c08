//! The network that a run begins with. It has Driftway's rules, and its second epoch is nearly over.

use std::fs::File;

use rayon::prelude::*;
use tollgate_ledger::{Block, Event, Fingerprint, Ledger, Nullifier};
use tollgate_protocol::{
    AddressTag, Amount, ByteCount, ChannelTerms, Denomination, Epoch, Params, Rate, SecretKey,
    Timestamp,
};

use super::books::{Books, Span};
use super::{EPOCH, Ending, traffic};
use crate::libc_shim::true_time;
use crate::rig::{GenesisSpec, Keys, Placement, Rig};

const EPOCH_MS: u64 = 600_000;
/// The ledger's past is dated this far ahead. Clocks are put on once all is ready, however long that has taken.
const DATED_AHEAD_MS: u64 = 24 * 3_600_000;
/// Long enough for relays' books to be as they would be after a whole epoch.
const MODELLED_MS: i64 = 90_000;

pub struct Stage {
    pub rig: Rig,
    pub keys: Keys,
    pub relays: Vec<(SecretKey, Books)>,
    /// When the epoch is due to end.
    pub end: Timestamp,
}

impl Ending {
    pub(super) fn stage(&self) -> anyhow::Result<Stage> {
        // Only the loopback can reach these nodes. The same keys give every run the same moments for claims.
        let placement = Placement { secret: Some("ending".into()), ..Placement::default() };
        let keys = placement.keys();
        let params = Params::for_epoch_ms(EPOCH_MS);
        let end = true_time().plus_ms(DATED_AHEAD_MS);
        let load_ms = -(self.before_s as i64) * 1_000;
        let span = Span { end, modelled_ms: -MODELLED_MS, load_ms };
        let last_ms = self.halt_ms().map_or(0, |halt| halt.end);
        let open_books = |(relay, payers): (usize, Vec<_>)| {
            let key = keys.of("relay", relay);
            let arrivals = traffic::arrivals(relay, &payers, self.receipts, -MODELLED_MS..last_ms);
            let channel_key = |channel| keys.of("channel", (relay << 20) + channel as usize);
            let books = Books::new(key.id(), &params, arrivals, span, channel_key);
            (key, books)
        };
        let relays: Vec<_> =
            traffic::payers(self.relays()).into_par_iter().enumerate().map(open_books).collect();

        let spec = GenesisSpec { params, validators: self.validators, accounts: Vec::new() };
        let mut rig = Rig::found(&self.out, &placement, &keys, spec, |preload| {
            for ((key, books), tag) in relays.iter().zip(0u128..) {
                preload.relay(key.id(), Rate::mbps(100), AddressTag(tag.to_be_bytes()));
                preload.score(key.id(), Rate::mbps(100));
                for id in books.channels() {
                    let deposit = ByteCount(1 << 36);
                    preload.channel(ChannelTerms {
                        id,
                        relay: key.id(),
                        deposit,
                        expires: Epoch(100),
                    });
                }
            }
            for wallet in 0..self.wallets() {
                preload.account(keys.of("wallet", wallet).id(), Amount(1 << 40));
            }
        })?;

        let mut ledger = Ledger::inherit(&rig.network, File::open(rig.genesis_path())?)?;
        let times =
            (end.0 - EPOCH.next().0 * EPOCH_MS..=end.0 - self.validators_start_ms()).step_by(1_000);
        let mut past = Vec::new();
        for (time, height) in times.map(Timestamp).zip(1..) {
            let executed =
                ledger.execute(&Block { height, time, drained: true, transactions: &[] });
            for event in executed.events {
                if let Event::Settled(settlement) = event {
                    past.push(*settlement);
                }
            }
        }
        let made_up =
            Nullifier { fingerprint: Fingerprint([0; _]), denomination: Denomination::SMALLEST };
        let witnesses = keys.witnesses(self.witnesses);
        rig.go_on_from(ledger, past, vec![made_up], Some(&witnesses))?;
        rig.appoint(&witnesses)?;
        Ok(Stage { rig, keys, relays, end })
    }
}
