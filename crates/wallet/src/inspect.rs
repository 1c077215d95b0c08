//! Whether a saved record can be believed, for a command that only reads it.
//!
//! It looks for what a start would find first: notes beyond the record's cursors, and parked notes that have
//! gone. A client saves before it withdraws, so the work of one that is running is in the file by the time
//! that the ledger shows it.

use std::path::Path;

use tollgate_platform::files::Problem;
use tollgate_protocol::{Amount, BlindedNote, SecretKey};
use tollgate_uplink::{CallError, Uplink};

use crate::error::WalletError;
use crate::record::{KeySlot, WalletRecord};
use crate::store::Store;

pub(crate) async fn is_current(
    key: &SecretKey,
    folder: &Path,
    uplink: &Uplink,
) -> Result<bool, WalletError> {
    let network = uplink.network();
    let params = network.params();
    let read = || {
        let new = WalletRecord::new(network.genesis_hash(), key.id());
        match Store::read(folder) {
            Ok(None) => Ok(Some(new)),
            Ok(Some(saved)) => Ok(Some(saved).filter(|saved| saved.owner == new.owner)),
            Err(error) if matches!(error.problem, Problem::Damaged | Problem::Format { .. }) => {
                Ok(None)
            }
            Err(error) => Err(error),
        }
    };
    let Some(before) = read()? else { return Ok(false) };
    let account = uplink.account(key.id()).await?;
    let current = params.generation(uplink.latest().ok_or(CallError::Forged)?.epoch);
    let note_key = |slot: KeySlot| slot.note_key(key, network.id());
    let next = before.next_slots(current, params);
    let blind = |slot: &KeySlot| BlindedNote::new(&note_key(*slot), slot.generation);
    let are_paid = uplink.are_paid_for(&Vec::from_iter(next.iter().map(blind))).await?;
    // Asking about a channel's account would link it to the wallet's.
    let is_parked = |slot: &&KeySlot| {
        slot.reach().is_none() && before.channels.values().all(|channel| channel.slot != **slot)
    };
    let mut emptied = None;
    if let Some(slot) = before.one_time_accounts.keys().find(is_parked) {
        let balance = uplink.account(note_key(*slot).bind(slot.generation).id()).await?.balance;
        emptied = Some(*slot).filter(|_| balance == Amount::ZERO);
    }

    let Some(mut record) = read()? else { return Ok(false) };
    if let Some(slot) = emptied {
        record.set_one_time_balance(slot, Amount::ZERO);
    }
    let is_unknown = |slot: &KeySlot| record.cursor(slot.generation, slot.chain) <= *slot;
    let is_overtaken = next.iter().zip(are_paid).any(|(slot, is_paid)| is_paid && is_unknown(slot));
    let has_missed_void = record.has_missed_void(current, params) && account.next_nonce > 0;
    Ok(!(is_overtaken
        || has_missed_void
        || record.needs_checking()
        || Store::is_asked_to_restore(folder)))
}
