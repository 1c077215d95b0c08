//! What can be put in the log.
//!
//! Every transaction is safe to repeat: a second copy moves no money and is answered with the same
//! kind of [`TxResult`](crate::TxResult). So a sender that hears nothing just sends again, to anyone.

use std::iter::{once, repeat};
use std::sync::Arc;

use crate::census::CensusReport;
use crate::swap::{SwapAction, SwapQuery, SwapTx};
use crate::{
    AccountId, AddressTag, AllowanceAction, AllowanceQuery, Amount, Beacon, BlindedMessage,
    Certified, ChannelId, Consent, Deposit, Digest, Endpoint, Epoch, EraNumber, GiftTx, Keyset,
    Motion, Network, NetworkId, Note, Pay, ProberId, PublicKey, Rate, Receipt, Reclaim, Refusal,
    RelayId, Reports, Signature, SignatureBatch, Signed, Statement, ValidatorId, Verified, Version,
    Voucher, Withdrawal,
};

message! {
    /// One entry of the log.
    pub enum Transaction {
        /// Saves receipts. Anyone may sign it; a staked relay's signature earns it priority.
        Claims(Signed<Claims>),
        /// Buys a channel or a pass from the purse that signed.
        Pay(Signed<Pay>),
        /// Acts for the account that signed.
        Account(Signed<AccountTx>),
        /// A prober's measurements.
        Reports(Signed<Reports>),
        /// The randomness that draws an epoch's committees.
        Beacon(Certified<Beacon>),
        /// A read. It goes through the log so that its answer is certified and up to date.
        Query {
            /// Random, so that an old answer cannot be passed off as this one's.
            nonce: u128,
            /// What to read.
            query: Query,
        },
        /// A prober's totals in a census, or a relay's appeals against them.
        Census(Signed<CensusReport>),
        /// Turns unspent notes back into a balance.
        Reclaim(Reclaim),
        /// Pays for a batch of gifts from the account that signed, or closes one.
        Gifts(Signed<GiftTx>),
        /// Opens a lock, or writes to an exchange.
        Swap(SwapTx),
    }

    /// Receipts to save, and channels to close afterwards.
    pub struct Claims {
        /// Each stands or falls alone.
        pub receipts: Vec<Receipt>,
        /// Honoured only for channels to the relay that signed.
        pub close: Vec<ChannelId>,
    }

    /// An account's instruction.
    pub struct AccountTx {
        /// The account's [`next_nonce`](crate::AccountState::next_nonce).
        pub nonce: u64,
        /// The last epoch in which it may take effect, at most [`AccountTx::LIFE_EPOCHS`] ahead. The
        /// ledger can then forget an empty account without letting its account transactions be replayed.
        pub valid_through: Epoch,
        /// What to do.
        pub action: Action,
    }

    /// What an account can do.
    pub enum Action {
        /// Pays another account. It costs the sender [`transfer_fee`](crate::Params::transfer_fee) on
        /// top, unless it empties an account whose credit did not itself come by such a free transfer.
        /// So a gift is taken whole.
        Transfer {
            /// Who gets it.
            to: AccountId,
            /// How much.
            amount: Amount,
        },
        /// Pays for notes, whose signatures any validator will then hand out.
        Withdraw(Withdrawal),
        /// Becomes a relay, or changes its entry.
        Relay {
            /// The whole bond: what is missing is taken from the account.
            stake: Amount,
            /// The speed that it says it has. A score never exceeds it.
            claim: Rate,
            /// Shared by all relays at one address.
            tag: AddressTag,
        },
        /// Becomes a prober, or changes its entry.
        Prober {
            /// The whole bond, which is its weight in draws.
            stake: Amount,
            /// What its measurers can pull together.
            link: Rate,
        },
        /// Applies to be a validator, or changes its entry. It joins the committee only if a quorum approves.
        Validator {
            /// The whole bond.
            stake: Amount,
            /// Where it can be reached.
            endpoint: Endpoint,
        },
        /// Leaves a role. The stake comes back after the unbonding delay.
        Unbond(Role),
        /// A committee member's vote to admit a bonded candidate, or not to evict a validator after all.
        Approve(ValidatorId),
        /// A committee member's vote to remove a validator, or not to admit a candidate after all.
        Evict(ValidatorId),
        /// Moves what a prober has earned from its bond to its balance.
        Collect,
        /// Becomes a relay, with a stake that returns to its sponsor. It must have no relay's bond yet.
        SponsoredRelay {
            /// Which stake.
            voucher: Voucher,
            /// As for any relay.
            claim: Rate,
            /// Likewise.
            tag: AddressTag,
        },
        /// Locks credit under a hash, takes it back, or lists an exchange's offer.
        Swap(SwapAction),
        /// Takes in notes.
        Deposit(Deposit),
        /// A transfer that runs only if its sender has never used its name. The ledger remembers for ever
        /// that it [ran](Query::Executed).
        NamedTransfer {
            /// Who gets it.
            to: AccountId,
            /// How much.
            amount: Amount,
            /// Of the sender's choosing.
            name: Digest,
        },
        /// The same with two names. It runs only if neither has been used, and uses both.
        AliasedTransfer {
            /// Who gets it.
            to: AccountId,
            /// How much.
            amount: Amount,
            /// The name with which its terms are remembered.
            name: Digest,
            /// The other.
            alias: Digest,
        },
        /// A committee member's votes on the network's [`Policy`](crate::Policy).
        Vote(Vec<Motion>),
        /// Gives, caps, revokes or collects allowances.
        Allowance(AllowanceAction),
    }

    /// What can be asked of the ledger.
    pub enum Query {
        /// Balances and bonds.
        Accounts(Vec<AccountId>),
        /// Terms and saved totals.
        Channels(Vec<ChannelId>),
        /// Whether notes have been spent or reclaimed.
        Notes(Vec<(Keyset, PublicKey)>),
        /// The probers drawn for a relay, while that epoch is being measured.
        Committee(Epoch, RelayId),
        /// The sizes in which blinded notes have been paid for. The mint cannot prove that one has not.
        Issued(Vec<(Keyset, BlindedMessage)>),
        /// A relay's running totals.
        Relay(RelayId),
        /// The roots of the settled epochs from this one on, at most [`Transaction::MAX_ITEMS`] of them.
        Roots(Epoch),
        /// A prober's part in the census, while that epoch is being measured.
        Sink(Epoch, ProberId),
        /// What a relay's sinks have reported, likewise.
        Counted(Epoch, RelayId),
        /// Purses' balances, and what is in their channels.
        Purses(Vec<AccountId>),
        /// Which of format 1's [keysets](Keyset::Generation) there are, if the network began in that format.
        Generations,
        /// Batches of gifts, by their [ids](GiftTx::batch_id). At most [`Transaction::MAX_BATCHES`].
        Gifts(Vec<Digest>),
        /// Locks, offers or letters.
        Swap(SwapQuery),
        /// Whether named transfers have run, each by its digest, its [name](AccountTx::name_id) or its
        /// [terms](AccountTx::payment_id).
        Executed(Vec<Digest>),
        /// Where users' paths begin, by the policy in force.
        Entry,
        /// Allowances, for their holder or their giver.
        Allowances(AllowanceQuery),
        /// The relays that are bonded with sponsored stakes, by those stakes' [accounts](Voucher::account_of).
        Sponsored(Vec<AccountId>),
    }
}

document! {
    /// A job that takes stake.
    #[derive(Copy, PartialOrd, Ord, Hash)]
    #[serde(rename_all = "snake_case")]
    #[allow(missing_docs, reason = "the names say it all")]
    pub enum Role {
        Relay,
        #[serde(alias = "seat")]
        Prober,
        Validator,
    }
}

impl Statement for Claims {
    const DOMAIN: &'static str = "tollgate/claims/1";

    /// Only a digest: Ed25519's own hash is several times slower over a hundred kilobytes.
    fn message(&self, network: NetworkId) -> Vec<u8> {
        crate::codec::encode(&(network, Digest::of(Self::DOMAIN, self)))
    }
}

impl Statement for AccountTx {
    const DOMAIN: &'static str = "tollgate/order/1";
}

impl Action {
    /// The payee and the amount, if it is a transfer.
    pub fn transfer(&self) -> Option<(AccountId, Amount)> {
        match *self {
            Self::Transfer { to, amount }
            | Self::NamedTransfer { to, amount, .. }
            | Self::AliasedTransfer { to, amount, .. } => Some((to, amount)),
            _ => None,
        }
    }

    /// Its name and then its alias, if it has them.
    pub fn names(&self) -> impl Iterator<Item = Digest> + use<> {
        let names = match *self {
            Self::NamedTransfer { name, .. } | Self::Swap(SwapAction::NamedLock(_, name)) => {
                [Some(name), None]
            }
            Self::AliasedTransfer { name, alias, .. } => [Some(name), Some(alias)],
            Self::Allowance(AllowanceAction::Collect(period)) => [Some(period.name()), None],
            _ => [None, None],
        };
        names.into_iter().flatten()
    }

    /// Whether it is a payment that the ledger would forget.
    pub fn is_unnamed_payment(&self) -> bool {
        matches!(self, Self::Transfer { .. } | Self::Swap(SwapAction::Lock(_)))
    }
}

impl AccountTx {
    /// How far ahead `valid_through` may be.
    pub const LIFE_EPOCHS: u64 = 6;

    /// From version 4, an account that has used this name can make no [unnamed payment](Action::is_unnamed_payment).
    pub const NAMES_ONLY: Digest = Digest(*b"this account names its payments.");

    /// Stands for an account's use of a name.
    pub fn name_id(sender: AccountId, name: Digest) -> Digest {
        Digest::of("tollgate/transfer-name/1", &(sender, name))
    }

    /// Stands for the use of that name for this payment.
    pub fn payment_id(name_id: Digest, to: AccountId, amount: Amount) -> Digest {
        Digest::of("tollgate/transfer-terms/1", &(name_id, to, amount))
    }

    /// Another key's [`Consent`] to the account that signs.
    fn consent(&self) -> Option<(PublicKey, Signature)> {
        match &self.action {
            Action::Withdraw(asked) => asked.gift.map(|(gift, consent)| (gift.key(), consent)),
            Action::SponsoredRelay { voucher, .. } => Some((voucher.key, voucher.consent)),
            _ => None,
        }
    }

    /// The notes that it deposits.
    pub fn deposited(&self) -> &[(Note, Signature)] {
        if let Action::Deposit(deposit) = &self.action { &deposit.notes } else { &[] }
    }
}

impl Transaction {
    /// The most receipts, closes, reports or questions in one transaction.
    pub const MAX_ITEMS: usize = 1024;
    /// The most batches of gifts in one query. Each takes a lookup for every gift.
    pub const MAX_BATCHES: usize = 16;
    /// The longest encoding.
    pub const MAX_BYTES: usize = 512 << 10;

    const DOMAIN: &str = "tollgate/transaction/1";

    /// A read with a fresh nonce.
    pub fn query(query: Query) -> Self {
        Self::Query { nonce: rand::random(), query }
    }

    /// The notes that it buys, if it is a withdrawal.
    pub fn withdrawal(&self) -> Option<&Withdrawal> {
        let Self::Account(tx) = self else { return None };
        let Action::Withdraw(withdrawal) = &tx.unverified().action else { return None };
        Some(withdrawal)
    }

    /// The name that its [`Outcome`](crate::Outcome) answers to.
    pub fn digest(&self) -> Digest {
        Digest::of(Self::DOMAIN, self)
    }

    /// The same, from its encoding.
    pub fn digest_of_encoded(encoded: &[u8]) -> Digest {
        let mut hasher = blake3::Hasher::new();
        Digest(hasher.update(&crate::codec::encode(Self::DOMAIN)).update(encoded).finalize().into())
    }

    /// The newest era that a validator must know to check it.
    pub fn era(&self) -> EraNumber {
        match self {
            Self::Beacon(beacon) => beacon.era(),
            _ => self.spent().iter().map(|(note, _)| note.era).max().unwrap_or(EraNumber::GENESIS),
        }
    }

    /// The same, from its encoding. Claims, which are most of the log, are not decoded for that.
    pub fn era_of_encoded(encoded: &[u8]) -> EraNumber {
        const CLAIMS: u8 = 0;
        if encoded.first() == Some(&CLAIMS) {
            return EraNumber::GENESIS;
        }
        crate::codec::decode(encoded, Self::MAX_BYTES)
            .map_or(EraNumber::GENESIS, |it: Self| it.era())
    }

    /// Whether an encoding is of claims, reports, a beacon or a census report, without decoding it.
    pub fn is_staked_encoded(encoded: &[u8]) -> bool {
        // Their places among the variants.
        matches!(encoded.first(), Some(0 | 3 | 4 | 6))
    }

    /// Checks the sizes of its lists, which costs next to nothing.
    pub fn check_shape(&self) -> Result<(), Refusal> {
        let longest = match self {
            Self::Claims(claims) => {
                claims.unverified().receipts.len().max(claims.unverified().close.len())
            }
            Self::Pay(pay) => return fits_at_once(&pay.unverified().notes),
            Self::Reclaim(reclaim) if reclaim.notes.is_empty() => return Err(Refusal::Malformed),
            Self::Reclaim(reclaim) => return fits_at_once(&reclaim.notes),
            Self::Account(tx) => match &tx.unverified().action {
                Action::Swap(SwapAction::Offer(offer)) => return offer.check(),
                Action::Withdraw(withdrawal) => return fits_at_once(&withdrawal.notes),
                Action::Deposit(deposit) => return fits_at_once(&deposit.notes),
                Action::Validator { endpoint, .. } => endpoint.peers.len() + endpoint.api.len(),
                Action::Vote(motions) => motions.len(),
                Action::Allowance(action) => action.gifts().div_ceil(Self::MAX_BATCHES),
                _ => 0,
            },
            Self::Reports(reports) => {
                reports.unverified().reports.len().max(reports.unverified().channels.len())
            }
            Self::Swap(tx) => return tx.check_shape(),
            Self::Query { query: Query::Swap(query), .. } => query.items(),
            Self::Query { query: Query::Allowances(query), .. } => query.items(),
            Self::Census(report) => report.unverified().items(),
            Self::Gifts(tx) => tx.unverified().keys().len(),
            Self::Query { query: Query::Gifts(ids), .. } => {
                ids.len() * (Self::MAX_ITEMS / Self::MAX_BATCHES)
            }
            Self::Query { query: Query::Sink(..) | Query::Counted(..), .. } => 0,
            Self::Beacon(_) | Self::Query { query: Query::Committee(..), .. } => 0,
            Self::Query {
                query: Query::Relay(_) | Query::Roots(_) | Query::Generations | Query::Entry,
                ..
            } => 0,
            Self::Query {
                query: Query::Accounts(ids) | Query::Purses(ids) | Query::Sponsored(ids),
                ..
            } => ids.len(),
            Self::Query { query: Query::Channels(ids), .. } => ids.len(),
            Self::Query { query: Query::Executed(ids), .. } => ids.len(),
            Self::Query { query: Query::Notes(ids), .. } => ids.len(),
            Self::Query { query: Query::Issued(notes), .. } => notes.len(),
        };
        if longest > Self::MAX_ITEMS { Err(Refusal::Oversized) } else { Ok(()) }
    }

    /// Checks every signature in these transactions, in as few batches as possible. It needs no
    /// state, so it can run ahead of the ledger and on any number of threads. The answer does not
    /// depend on how transactions are grouped.
    pub fn check_all(network: &Network, transactions: Vec<Self>) -> Vec<Verified<Checked>> {
        let mut batch = SignatureBatch::new(network.id());
        let mut notes = Vec::new();
        let mut shapes = Vec::with_capacity(transactions.len());
        for transaction in &transactions {
            let shape =
                transaction.check_shape().and_then(|()| transaction.check_openings(network));
            if shape.is_ok() {
                transaction.gather(&mut batch, &mut notes);
            }
            shapes.push(shape);
        }
        let mut signatures = batch.verify().into_iter();
        let mut notes = Note::verify_all(network, &notes).into_iter();
        let check = |(transaction, shape): (Self, Result<(), Refusal>)| {
            let digest = transaction.digest();
            let version = transaction.version();
            let body =
                shape.and_then(|()| transaction.into_body(network, &mut signatures, &mut notes));
            Verified(Checked { digest, version, body })
        };
        transactions.into_iter().zip(shapes).map(check).collect()
    }

    /// The same answer with no signature checked, for transactions in which a quorum has found no forgery at all.
    pub fn check_vouched(network: &Network, transactions: Vec<Self>) -> Vec<Verified<Checked>> {
        let check = |transaction: Self| {
            let digest = transaction.digest();
            let version = transaction.version();
            let shape = transaction.check_shape();
            let body = shape.and_then(|()| {
                transaction.into_body(network, &mut repeat(true), &mut repeat(true))
            });
            Verified(Checked { digest, version, body })
        };
        transactions.into_iter().map(check).collect()
    }

    /// The same answer at a fraction of the cost, for transactions of which a quorum has found that
    /// [`Self::check_all`] refuses none. Only receipts are checked, as claims may hold forged ones.
    pub fn check_prevalidated(
        network: &Network,
        transactions: Vec<Self>,
    ) -> Vec<Verified<Checked>> {
        let mut batch = SignatureBatch::new(network.id());
        for receipt in transactions.iter().flat_map(Self::claimed) {
            receipt.verify_in(&mut batch);
        }
        let mut receipts = batch.verify().into_iter();
        let check = |transaction: Self| {
            let digest = transaction.digest();
            let version = transaction.version();
            let claimed = transaction.claimed().len();
            let mut signatures =
                once(true).chain(receipts.by_ref().take(claimed)).chain(repeat(true));
            let body = transaction.into_body(network, &mut signatures, &mut repeat(true));
            Verified(Checked { digest, version, body })
        };
        transactions.into_iter().map(check).collect()
    }

    fn check_openings(&self, network: &Network) -> Result<(), Refusal> {
        let Self::Reclaim(reclaim) = self else { return Ok(()) };
        let all_hold = reclaim.notes.iter().all(|note| note.holds(network.id()));
        all_hold.then_some(()).ok_or(Refusal::ForgedNote)
    }

    fn spent(&self) -> &[(Note, Signature)] {
        match self {
            Self::Pay(pay) => &pay.unverified().notes,
            Self::Account(tx) => tx.unverified().deposited(),
            _ => &[],
        }
    }

    fn gather_spent(&self, to: AccountId, batch: &mut SignatureBatch, notes: &mut Vec<Note>) {
        for (note, consent) in self.spent() {
            batch.push(note.key, &Consent { to }, consent);
            notes.push(*note);
        }
    }

    fn claimed(&self) -> &[Receipt] {
        if let Self::Claims(claims) = self { &claims.unverified().receipts } else { &[] }
    }

    fn gather(&self, batch: &mut SignatureBatch, notes: &mut Vec<Note>) {
        match self {
            Self::Claims(claims) => {
                claims.verify_in(batch);
                for receipt in &claims.unverified().receipts {
                    receipt.verify_in(batch);
                }
            }
            Self::Pay(pay) => {
                pay.verify_in(batch);
                self.gather_spent(pay.signer(), batch, notes);
            }
            Self::Reclaim(Reclaim { to, notes }) => {
                for note in notes {
                    batch.push(note.key, &Consent { to: *to }, &note.consent);
                }
            }
            Self::Account(tx) => {
                tx.verify_in(batch);
                self.gather_spent(tx.signer(), batch, notes);
                if let Some((key, consent)) = tx.unverified().consent() {
                    batch.push(key, &Consent { to: tx.signer() }, &consent);
                }
            }
            Self::Gifts(tx) => {
                tx.verify_in(batch);
                for (key, consent) in tx.unverified().keys() {
                    batch.push(*key, &Consent { to: tx.signer() }, consent);
                }
            }
            Self::Reports(reports) => {
                reports.verify_in(batch);
                reports.unverified().gather(reports.signer(), batch);
            }
            Self::Census(report) => {
                report.verify_in(batch);
                report.unverified().gather(batch);
            }
            Self::Beacon(_) | Self::Query { .. } | Self::Swap(_) => {}
        }
    }

    /// Takes from the verdicts exactly what [`Self::gather`] put in, whatever it finds.
    fn into_body(
        self,
        network: &Network,
        signatures: &mut impl Iterator<Item = bool>,
        notes: &mut impl Iterator<Item = bool>,
    ) -> Result<Body, Refusal> {
        let mut signed = |count| all_of(signatures, count);
        let (authentic, body) = match self {
            Self::Claims(claims) => {
                let authentic = signed(1);
                let Claims { receipts, close } = claims.unverified();
                let receipts =
                    receipts.iter().map(|receipt| signed(1).then_some(Verified(*receipt)));
                let sender = claims.signer();
                let receipts = receipts.collect();
                let close = close.clone();
                (authentic, Body::Claims { sender, receipts, close })
            }
            Self::Pay(pay) => {
                let count = pay.unverified().notes.len();
                let authentic = signed(1 + count);
                if !all_of(notes, count) {
                    return Err(Refusal::ForgedNote);
                }
                let key = pay.purchase_key();
                (authentic, Body::Pay { purse: pay.signer(), pay: pay.unverified().clone(), key })
            }
            Self::Reclaim(reclaim) => (signed(reclaim.notes.len()), Body::Reclaim(reclaim)),
            Self::Account(tx) => {
                let account = tx.signer();
                let tx = tx.unverified().clone();
                let count = tx.deposited().len();
                let authentic = signed(1 + count + tx.consent().iter().len());
                if !all_of(notes, count) {
                    return Err(Refusal::ForgedNote);
                }
                (authentic, Body::Account { account, tx })
            }
            Self::Gifts(tx) => {
                let giver = tx.signer();
                let tx = Arc::new(tx.unverified().clone());
                (signed(1 + tx.keys().len()), Body::Gifts { giver, tx })
            }
            Self::Reports(reports) => {
                let prober = reports.signer();
                let reports = reports.unverified().clone();
                (signed(1 + reports.signature_count()), Body::Reports { prober, reports })
            }
            Self::Census(report) => {
                let signer = report.signer();
                let report = report.unverified().clone();
                (signed(1 + report.signature_count()), Body::Census { signer, report })
            }
            Self::Beacon(beacon) => {
                (beacon.verify_in_own_era(network).is_ok(), Body::Beacon(beacon))
            }
            Self::Query { query, .. } => (true, Body::Query(query)),
            Self::Swap(tx) => (true, Body::Swap(tx)),
        };
        if authentic { Ok(body) } else { Err(Refusal::BadSignature) }
    }
}

fn fits_at_once<T>(notes: &[T]) -> Result<(), Refusal> {
    if notes.len() > Note::MAX_AT_ONCE { Err(Refusal::Oversized) } else { Ok(()) }
}

fn all_of(verdicts: &mut impl Iterator<Item = bool>, count: usize) -> bool {
    verdicts.take(count).filter(|&valid| valid).count() == count
}

/// A transaction after [`Transaction::check_all`], as the ledger takes it.
#[derive(Clone, Debug)]
pub struct Checked {
    /// The transaction's digest.
    pub digest: Digest,
    /// The protocol version that introduced its kind.
    pub version: Version,
    /// What it says, or why nobody said it.
    pub body: Result<Body, Refusal>,
}

/// A [`Transaction`] with its signatures replaced by who made them.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the variants mirror those of Transaction")]
pub enum Body {
    /// A receipt is `None` where it was forged. Clones share the list, since a block is put together from them.
    Claims {
        sender: RelayId,
        receipts: Arc<[Option<Verified<Receipt>>]>,
        close: Vec<ChannelId>,
    },
    /// The mint of its own era signed each note. They may be spent, or repeat.
    Pay {
        purse: AccountId,
        pay: Pay,
        /// Its [key](Pay::public_key). That costs more to find than the ledger, which has one thread, takes for
        /// all the rest of an opening.
        key: PublicKey,
    },
    /// Each opening holds.
    Reclaim(Reclaim),
    Account {
        account: AccountId,
        tx: AccountTx,
    },
    Gifts {
        giver: AccountId,
        tx: Arc<GiftTx>,
    },
    Reports {
        prober: ProberId,
        reports: Reports,
    },
    Beacon(Certified<Beacon>),
    Query(Query),
    Swap(SwapTx),
    Census {
        signer: PublicKey,
        report: CensusReport,
    },
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Authority;
    use crate::{ByteCount, Denomination, Purchase, SecretKey};

    #[test]
    fn each_bad_transaction_is_refused_by_name_and_the_good_ones_around_it_pass() {
        let authority = Authority::default();
        let id = authority.network().id();
        let key = SecretKey::generate();
        let size = Denomination::SMALLEST;
        let note = authority.note(&key, size);
        let purse = SecretKey::generate();
        let pay_from = |signer: &SecretKey, note| {
            let pay = Pay::new(id, purse.id(), Epoch(1), 0, &[(note, key.clone())], Purchase::Pass);
            Transaction::Pay(Signed::new(id, signer, pay))
        };
        let pay = |note| pay_from(&purse, note);
        let forged_note = Note { era: EraNumber(1), ..note };
        let receipt = *Receipt::sign(id, &key, ByteCount(5));
        let claims = |receipts| {
            Transaction::Claims(Signed::new(id, &key, Claims { receipts, close: Vec::new() }))
        };
        let checked = Transaction::check_all(
            authority.network(),
            vec![
                pay_from(&key, note),
                pay(forged_note),
                Transaction::Reclaim(Reclaim::new(id, key.id(), &[])),
                claims(vec![receipt; Transaction::MAX_ITEMS + 1]),
                pay(note),
                claims(vec![Receipt { total: ByteCount(6), ..receipt }, receipt]),
            ],
        );
        let refusals: Vec<_> = checked.iter().map_while(|tx| tx.body.clone().err()).collect();
        use Refusal::*;
        assert_eq!(refusals, [BadSignature, ForgedNote, Malformed, Oversized]);
        let Ok(Body::Claims { receipts, .. }) = &checked[5].body else { panic!("{checked:?}") };
        assert_eq!(**receipts, [None, Some(Verified(receipt))]);

        let forged = Receipt { total: ByteCount(6), ..receipt };
        let sound = vec![claims(vec![receipt, forged]), pay(note), claims(vec![forged, receipt])];
        let [all, vouched] = [Transaction::check_all, Transaction::check_prevalidated]
            .map(|check| format!("{:?}", check(authority.network(), sound.clone())));
        assert_eq!(all, vouched);

        let without_forgeries = vec![
            claims(vec![receipt; 3]),
            claims(vec![receipt; Transaction::MAX_ITEMS + 1]),
            claims(Vec::new()),
            Transaction::Reclaim(Reclaim::new(id, key.id(), &[])),
            pay(note),
        ];
        let [all, spared] = [Transaction::check_all, Transaction::check_vouched]
            .map(|check| format!("{:?}", check(authority.network(), without_forgeries.clone())));
        assert_eq!(all, spared);
    }
}
