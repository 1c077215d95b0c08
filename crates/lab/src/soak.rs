//! A soak test of the ledger's memory: days of load at full size, on virtual time.
//!
//! Memory levels off only after two days, when abandoned channels begin to expire, and no run of real
//! validators lasts that long. So this drives the real ledger alone, with the usual lifetimes, one
//! block for each second. It snapshots and flushes in each epoch as a validator does, with idle
//! channels in real files in a temporary folder. Nothing is
//! signed, and there are no receipts, since they leave no records.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::process::ExitCode;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use rayon::prelude::*;
use tollgate_ledger::Block;
use tollgate_protocol::{
    AccountTx, Action, AddressTag, Allocation, Amount, BlindedMessage, ByteCount, Checked, Claims,
    Denomination, Digest, Epoch, Network, Note, NoteRequest, Params, Pay, PublicKey, Purchase,
    Rate, RelayId, Signature, ThresholdSignature, Timestamp, Transaction, TxResult, Verified,
    Version, Withdrawal,
};

use crate::stored_ledger::StoredLedger;
use crate::traffic::{key_of, unsigned};
use crate::usage::{GIB, Usage};

const EPOCH_S: u64 = 600;
/// How long a channel is in use before its relay closes it.
const SESSION_S: u64 = 3 * EPOCH_S;
/// How many channels one note pays for, at Driftway's traffic.
const CHANNELS_TO_A_PURSE: u64 = 7;
const DEPOSIT: ByteCount = ByteCount(32 << 20);
const BANK: PublicKey = PublicKey([1; 32]);

/// The load. The defaults are Driftway's at its peak, all day.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Soak {
    /// For how many ten-minute epochs to run.
    #[arg(long, default_value_t = 330)]
    epochs: u64,
    /// Before this epoch only the channels that will be abandoned are opened, which is ten times as fast.
    /// The others leave nothing behind after 12 epochs.
    #[arg(long, default_value_t = 285)]
    full_load_from: u64,
    /// How many channels are opened in each second.
    #[arg(long, default_value_t = 1700)]
    channels_per_s: u64,
    /// One channel in this many is abandoned. Half of those are closed by their relays when they expire.
    /// The relays of the rest have left by then, so they stay for the claim window too.
    #[arg(long, default_value_t = 5)]
    abandon_one_in: u64,
    /// How many relays they lead to.
    #[arg(long, default_value_t = 40_000)]
    relays: u64,
}

impl Soak {
    /// Runs it, and prints a line of CSV for each epoch.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let folder = tempfile::tempdir()?;
        let bank = Allocation { account: BANK.into(), amount: Amount(1 << 60) };
        let params = Params::for_epoch_ms(EPOCH_S * 1000);
        let (network, mut stored) =
            StoredLedger::found(params, Version::NEWEST, vec![bank], folder.path(), |preload| {
                for relay in 0..self.relays {
                    preload.relay(self.relay(relay), Rate::mbps(100), AddressTag([0; 16]));
                }
            })?;
        let (sender, blocks) = mpsc::sync_channel(16);
        thread::spawn(move || {
            let mut withdrawals = 0;
            (0..self.epochs * EPOCH_S)
                .try_for_each(|second| sender.send(self.block(&network, second, &mut withdrawals)))
        });
        let mut out = io::stdout();
        writeln!(
            out,
            "epoch,channels,accounts,archived,nullifiers,resident_gib,peak_gib,idle,files_gib,snapshot_gib,longest_block_ms"
        )?;
        let mut longest_block = Duration::ZERO;
        for (second, transactions) in (0..).zip(blocks) {
            let epoch = Epoch(second / EPOCH_S);
            let began = Instant::now();
            let results = stored.look_up(&transactions)?;
            let block = Block {
                height: second + 1,
                time: Timestamp(second * 1000),
                drained: true,
                transactions: &transactions,
            };
            for outcome in stored.ledger.execute_with(&block, results).outcomes {
                if let TxResult::Refused(refusal) = outcome.result {
                    bail!("in second {second} a transaction was refused: {refusal}");
                }
            }
            longest_block = longest_block.max(began.elapsed());
            if second % EPOCH_S == EPOCH_S / 2 {
                stored.begin_snapshot();
            }
            if second % EPOCH_S == EPOCH_S - 1 {
                let written = stored.end_snapshot()?;
                let counts = stored.ledger.record_counts();
                let usage = Usage::of(std::process::id()).context("cannot read the memory used")?;
                let resident = usage.bytes as f64 / GIB;
                let peak = usage.peak_bytes as f64 / GIB;
                write!(
                    out,
                    "{epoch},{},{},{},",
                    counts.channels, counts.accounts, counts.archived
                )?;
                write!(
                    out,
                    "{},{resident:.3},{peak:.3},{},",
                    counts.nullifiers, counts.idle_channels
                )?;
                let [files, snapshot] =
                    [stored.file_bytes(), written].map(|bytes| bytes as f64 / GIB);
                let longest_ms = std::mem::take(&mut longest_block).as_millis();
                writeln!(out, "{files:.3},{snapshot:.3},{longest_ms}")?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }

    /// Opens this second's channels, and closes those whose session ends.
    fn block(
        self,
        network: &Network,
        second: u64,
        withdrawals: &mut u64,
    ) -> Vec<Verified<Checked>> {
        let params = network.params();
        let epoch = Epoch(second / EPOCH_S);
        let is_abandoned = |number: &u64| number.is_multiple_of(self.abandon_one_in);
        let loses_relay = |number: &u64| number.is_multiple_of(2 * self.abandon_one_in);
        let opened = |ago_s: u64| {
            let Some(then) = second.checked_sub(ago_s) else { return Vec::new() };
            let all = then * self.channels_per_s..(then + 1) * self.channels_per_s;
            all.filter(|number| is_abandoned(number) || then / EPOCH_S >= self.full_load_from)
                .collect()
        };
        let era = network.era();
        let denomination = Denomination::LARGEST;
        // A purse's channels open within a second here, and are all abandoned or all closed.
        let purse_of = |number: u64| {
            let kind = number % (2 * self.abandon_one_in);
            let group =
                number % self.channels_per_s / (2 * self.abandon_one_in * CHANNELS_TO_A_PURSE);
            key_of(&(number / self.channels_per_s, kind, group))
        };
        let mut purses = BTreeSet::new();
        let openings = Vec::from_iter(opened(0).into_iter().map(|number: u64| {
            let purse = purse_of(number);
            let note =
                Note { key: purse, era, denomination, signature: ThresholdSignature([0; 48]) };
            let notes = Vec::from_iter(purses.insert(purse).then_some((note, Signature([0; 64]))));
            let purchase = Purchase::Channel { relay: self.relay(number), deposit: DEPOSIT };
            Transaction::Pay(unsigned(purse, Pay { notes, ..self.payment(number, purchase) }))
        }));
        let purchases = purses.iter().enumerate().map(|(place, purse)| {
            let mut blinded = BlindedMessage([0; 48]);
            blinded.0[..32].copy_from_slice(&purse.0);
            let action =
                Action::Withdraw(Withdrawal::new(era, vec![NoteRequest { denomination, blinded }]));
            let nonce = *withdrawals + place as u64;
            Transaction::Account(unsigned(
                BANK,
                AccountTx { nonce, valid_through: epoch.next(), action },
            ))
        });
        let mut ended = opened(SESSION_S);
        ended.retain(|number| !is_abandoned(number));
        let expired = opened(params.channel_epochs * EPOCH_S).into_iter().filter(is_abandoned);
        ended.extend(expired.filter(|number| !loses_relay(number)));
        let closings = ended.into_par_iter().map(|number| {
            let channel = self.payment(number, Purchase::Pass).public_key(purse_of(number).into());
            let claims = Claims { receipts: Vec::new(), close: vec![channel.into()] };
            Transaction::Claims(unsigned(self.relay(number).key(), claims))
        });
        let mut transactions = Vec::from_iter(purchases.chain(openings));
        transactions.par_extend(closings);
        *withdrawals += purses.len() as u64;
        let check = |part: &[_]| Transaction::check_prevalidated(network, part.to_vec());
        transactions.par_chunks(64).flat_map_iter(check).collect()
    }

    fn payment(self, channel: u64, purchase: Purchase) -> Pay {
        let valid_through = Epoch(channel / self.channels_per_s / EPOCH_S).plus(3);
        Pay { valid_through, nonce: channel, notes: Vec::new(), purchase }
    }

    fn relay(self, channel: u64) -> RelayId {
        RelayId(Digest::of("relay", &(channel % self.relays)).0)
    }
}
