//! The whole real ledger, with a snapshot being written for part of the run.

use std::fs::File;
use std::path::Path;
use std::time::Instant;

use anyhow::ensure;
use rayon::prelude::*;
use tollgate_ledger::{Block, Ledger, Preload, Snapshot};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{
    ByteCount, ChannelTerms, Checked, Claims, Digest, Epoch, Network, Receipt, RelayId, Signed,
    Timestamp, Transaction, Verified,
};

use crate::Figures;
use crate::traffic::{BLOCK, DEPOSIT, RELAYS, Traffic};

pub fn run(traffic: &Traffic, dir: &Path) -> anyhow::Result<Figures> {
    let network = Authority::default().network().clone();
    let file = dir.join("snapshot");
    save(preload(&network, traffic), &file)?;
    let (mut ledger, _) = Ledger::restore(&network, File::open(&file)?)?;
    let mut blocks = Vec::new();
    let mut writer = None;
    for (height, receipts) in (1..).zip(traffic.receipts.chunks(BLOCK)) {
        let transactions = &sign(&network, traffic, receipts);
        let time = Timestamp(height);
        let lap = crate::stopwatch();
        if height == 10 {
            let snapshot = ledger.snapshot();
            let file = file.clone();
            writer = Some(std::thread::spawn(move || save(snapshot, &file)));
        }
        ledger.execute(&Block { height, time, drained: false, transactions });
        blocks.push(lap());
    }
    writer.map_or(Ok(()), |writer| writer.join().expect("writing does not panic"))?;

    let start = Instant::now();
    save(ledger.snapshot(), &file)?;
    println!("a snapshot takes {:.2?} to write and sync, in the background", start.elapsed());
    drop(ledger);
    let start = Instant::now();
    let (ledger, _) = Ledger::restore(&network, File::open(&file)?)?;
    let restart = start.elapsed();
    let saved = |channel| ledger.channel(traffic.id(channel)).map(|state| state.saved.0);
    let right = traffic
        .used()
        .into_par_iter()
        .all(|channel| saved(channel) == Some(traffic.totals[channel]));
    ensure!(right, "a channel came back with the wrong total");
    Ok(Figures { blocks, restart })
}

fn preload(network: &Network, traffic: &Traffic) -> Snapshot {
    let mut preload = Preload::new(network);
    for chunk in (0..traffic.totals.len()).collect::<Vec<_>>().chunks(BLOCK) {
        let terms = chunk.par_iter().map(|&channel| ChannelTerms {
            id: traffic.id(channel),
            relay: RelayId(Digest::of("relay", &(channel % RELAYS)).0),
            deposit: ByteCount(DEPOSIT),
            // As in a network that has run for a day, there are channels of every age.
            expires: Epoch(1 + channel as u64 % 288),
        });
        for terms in terms.collect::<Vec<_>>() {
            preload.channel(terms);
        }
    }
    preload.finish()
}

fn sign(network: &Network, traffic: &Traffic, receipts: &[(u32, u64)]) -> Vec<Verified<Checked>> {
    let id = network.id();
    let sender = traffic.key(usize::MAX);
    let sign = |&(channel, total): &(u32, u64)| {
        *Receipt::sign(id, &traffic.key(channel as usize), ByteCount(total))
    };
    let claims = |receipts: &[_]| {
        let claims = Claims { receipts: receipts.iter().map(sign).collect(), close: Vec::new() };
        Transaction::check_all(network, vec![Transaction::Claims(Signed::new(id, &sender, claims))])
    };
    receipts.par_chunks(50).flat_map(claims).collect()
}

fn save(snapshot: Snapshot, path: &Path) -> std::io::Result<()> {
    let file = File::create(path)?;
    snapshot.write(&file)?;
    file.sync_all()
}
