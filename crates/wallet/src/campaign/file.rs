//! Campaigns on disk: a line of JSON for each step, and for each [decision](super::decisions). The file is kept with the key, and only ever appended to.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tollgate_platform::files::{self, FileError};
use tollgate_protocol::{Digest, Epoch};

use super::{Campaign, Order, Seed};
use crate::store::on_disk;
use crate::{Invitation, Wallet, WalletError};

pub(crate) const EXTENSION: &str = "campaigns";

/// `id` is its first batch's serial, which tells it from the campaigns of other keys and networks.
#[derive(Serialize, Deserialize)]
struct Line {
    id: Digest,
    step: Step,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Step {
    Ordered(Order),
    /// Its gifts are among the key's other gifts too.
    Kept,
    /// Passes are about to be bought with these.
    Buying(Tickets),
    Dealt(Vec<(u32, Invitation)>),
    /// Its relays are to be dealt again.
    Stale,
    /// Its user has been shown the links.
    Reported,
    /// A listing has shown them, before that.
    Listed,
}

/// Buying a pass again with the same ticket costs nothing.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Tickets {
    pub valid_through: Epoch,
    pub first_nonce: u64,
}

/// A campaign, and how far its work has got.
pub(super) struct Saved {
    pub campaign: Campaign,
    pub tickets: Option<Tickets>,
    /// The deals that are not stale.
    pub fresh: BTreeSet<u32>,
    pub is_kept: bool,
    pub is_reported: bool,
    pub is_listed: bool,
}

impl Saved {
    pub fn new(wallet: &Wallet, order: Order) -> Self {
        let seed = wallet.seed_of(&order.name);
        let giver = wallet.account();
        let campaign = Campaign {
            order,
            expires: None,
            giver,
            seed,
            deals: BTreeMap::new(),
            batches: Vec::new(),
            allowances: Vec::new(),
            volunteers: BTreeMap::new(),
            taken_back: BTreeMap::new(),
            funds: None,
        };
        Self {
            campaign,
            tickets: None,
            fresh: BTreeSet::new(),
            is_kept: false,
            is_reported: false,
            is_listed: false,
        }
    }

    /// Takes a step, once it would survive a power cut.
    pub async fn record(&mut self, wallet: &Wallet, step: Step) -> Result<(), WalletError> {
        wallet.append_step(self.campaign.seed, step.clone()).await?;
        self.apply(step);
        Ok(())
    }

    fn apply(&mut self, step: Step) {
        match step {
            Step::Ordered(_) => {}
            Step::Kept => self.is_kept = true,
            Step::Buying(tickets) => self.tickets = Some(tickets),
            Step::Dealt(deals) => {
                self.fresh.extend(deals.iter().map(|(deal, _)| deal));
                self.campaign.deals.extend(deals);
            }
            Step::Stale => (self.tickets, self.fresh) = Default::default(),
            Step::Reported => self.is_reported = true,
            Step::Listed => self.is_listed = true,
        }
    }
}

impl Wallet {
    pub(super) fn seed_of(&self, name: &str) -> Seed {
        Seed(Digest(self.key().derive("tollgate/campaign/1", &(self.network().id(), name))))
    }

    /// Oldest first. Their batches have yet to be read.
    pub(super) fn saved_campaigns(&self) -> Result<Vec<Saved>, WalletError> {
        Ok(self.read_campaigns()?.0)
    }

    /// The same, and whether the file has any campaign of another key or network.
    pub(super) fn read_campaigns(&self) -> Result<(Vec<Saved>, bool), WalletError> {
        let mut has_foreign = false;
        let mut all = Vec::<Saved>::new();
        let mut places = BTreeMap::new();
        for Line { id, step } in self.read_from_campaigns()? {
            if let Some(&place) = places.get(&id) {
                Saved::apply(&mut all[place], step);
            } else if let Step::Ordered(order) = step {
                if self.seed_of(&order.name).serial(0) != id {
                    has_foreign = true;
                    continue;
                }
                places.insert(id, all.len());
                all.push(Saved::new(self, order));
            }
        }
        Ok((all, has_foreign))
    }

    /// The file's lines of one type.
    pub(super) fn read_from_campaigns<T: DeserializeOwned>(&self) -> Result<Vec<T>, WalletError> {
        let mut all = Vec::new();
        for path in self.driver.history.iter().flat_map(|it| it.ownership.files(EXTENSION)) {
            let bytes = std::fs::read(&path).map_err(FileError::at(&path)).map_err(Arc::new)?;
            let lines = bytes.split(|&byte| byte == b'\n');
            all.extend(lines.filter_map(|line| serde_json::from_slice::<T>(line).ok()));
        }
        Ok(all)
    }

    pub(super) async fn append_step(&self, seed: Seed, step: Step) -> Result<(), WalletError> {
        self.append_to_campaigns(&Line { id: seed.serial(0), step }).await
    }

    pub(super) async fn append_to_campaigns(
        &self,
        line: &impl Serialize,
    ) -> Result<(), WalletError> {
        let Some(history) = self.driver.history.clone() else { return Ok(()) };
        // With a break on both sides, an append that a crash cut short spoils no other line.
        let line = format!("\n{}\n", serde_json::json!(line));
        on_disk(move || history.ownership.write(EXTENSION, |it| files::append(it, line.as_bytes())))
            .await
    }
}
