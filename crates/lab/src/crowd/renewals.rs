//! A rival to purses: every channel is its own pseudonym, funded and renewed by notes, and its change is withdrawn
//! as notes again. It runs on the same ledger, with a new purse for each channel.

use std::sync::Arc;

use tokio::time::{Duration, Instant, sleep, sleep_until};
use tollgate_protocol::{
    AccountTx, Action, Amount, BlindedNote, ByteCount, Denomination, Epoch, Note, NoteRequest, Pay,
    Purchase, Receipt, SecretKey, Signed, Withdrawal,
};
use tollgate_uplink::{CallError, Uplink};

use super::{Load, REPLACEMENT_S};
use crate::rig::retry;

const PRICE: Amount = Amount(64 << 20);
/// Of all channels, by `journal/linkage_model.py`.
const RENEWED_SHARE: f64 = 0.22;

type Notes = Vec<(Note, SecretKey)>;

/// An account, and the notes that it has bought and not spent.
struct Stock {
    key: SecretKey,
    nonce: u64,
    notes: Notes,
}

impl Load {
    pub(super) async fn renew_channels(self: Arc<Self>, place: usize) -> Result<(), CallError> {
        let began = self.start - Duration::from_secs(self.size.warm_up_s().into());
        let key = self.keys.of("regular", place);
        let wallet = Arc::new(self.wallet(SecretKey::generate(), std::num::NonZeroU32::MIN));
        let uplink = wallet.wallet().uplink();
        let mut stock = Stock { key, nonce: 0, notes: Vec::new() };
        for replacement in (place..self.size.replacements()).step_by(self.size.regular_wallets()) {
            let due = began + Duration::from_secs(replacement as u64) / self.size.regulars_per_s;
            sleep_until(due).await;
            let started = Instant::now();
            let relay = self.relay();
            let purse = SecretKey::generate();
            let notes = stock.take(uplink).await?;
            let deposit = (worth(&notes) - self.network.params().open_fee).buys();
            let key =
                pay(uplink, &purse, &notes, Purchase::Channel { relay: relay.key.id(), deposit })
                    .await?;
            if started >= self.start {
                let mut findings = self.findings.lock();
                findings.regulars += 1;
                findings.regular_s.push(started.elapsed().as_secs_f64());
            }
            let mut paid = ByteCount(rand::random_range(1..deposit.0));
            if rand::random_bool(RENEWED_SHARE) {
                let notes = stock.take(uplink).await?;
                let amount = (worth(&notes) - self.network.params().renewal_fee()).buys();
                pay(uplink, &purse, &notes, Purchase::Renewal { channel: key.id(), amount })
                    .await?;
                paid += amount;
            }
            relay
                .released
                .lock()
                .push((*Receipt::sign(self.network.id(), &key, paid), wallet.clone()));
            let change = loop {
                sleep(Duration::from_secs((REPLACEMENT_S / 4).into())).await;
                let account = retry(|| uplink.account(purse.id())).await?;
                if account.balance > Amount::ZERO || started.elapsed().as_secs() > 30 {
                    break account.balance;
                }
            };
            // The rest of the change is what rounding it up would have covered.
            let sizes = Denomination::split(change).take(rand::random_range(2..=3));
            stock.notes.extend(withdraw(uplink, &purse, 0, sizes.collect()).await?);
        }
        Ok(())
    }
}

impl Stock {
    /// Notes worth a channel's price, the change first.
    async fn take(&mut self, uplink: &Uplink) -> Result<Notes, CallError> {
        let mut taken = Vec::new();
        while worth(&taken) < PRICE && taken.len() < Note::MAX_AT_ONCE {
            if self.notes.is_empty() {
                let sizes = Denomination::split(PRICE).flat_map(|size| [size; 4]).collect();
                self.notes = withdraw(uplink, &self.key, self.nonce, sizes).await?;
                self.nonce += 1;
            }
            taken.extend(self.notes.pop());
        }
        Ok(taken)
    }
}

fn worth(notes: &Notes) -> Amount {
    notes.iter().map(|(note, _)| note.denomination.value()).sum()
}

async fn pay(
    uplink: &Uplink,
    purse: &SecretKey,
    notes: &Notes,
    purchase: Purchase,
) -> Result<SecretKey, CallError> {
    let id = uplink.network().id();
    let (payment, key) =
        Pay::new(id, purse.id(), Epoch(3), rand::random(), notes, purchase).sign(id, purse);
    retry(|| uplink.submit(payment.clone())).await?;
    Ok(key)
}

async fn withdraw(
    uplink: &Uplink,
    from: &SecretKey,
    nonce: u64,
    sizes: Vec<Denomination>,
) -> Result<Notes, CallError> {
    if sizes.is_empty() {
        return Ok(Vec::new());
    }
    let network = uplink.network();
    let keys = Vec::from_iter(sizes.iter().map(|_| SecretKey::generate()));
    let blinded = Vec::from_iter(keys.iter().map(|key| BlindedNote::new(key, network.era())));
    let request = |(note, denomination): (&BlindedNote, _)| NoteRequest {
        denomination,
        blinded: note.blind(network.id()),
    };
    let action = Action::Withdraw(Withdrawal::new(
        network.era(),
        blinded.iter().zip(sizes).map(request).collect(),
    ));
    let order =
        Signed::new(network.id(), from, AccountTx { nonce, valid_through: Epoch(3), action });
    let (_, notes) = retry(|| uplink.withdraw(order.clone(), &blinded)).await?;
    let notes = match notes.into_iter().collect() {
        Some(notes) => notes,
        None => retry(|| uplink.notes(&blinded)).await?,
    };
    Ok(notes.into_iter().zip(keys).collect())
}
