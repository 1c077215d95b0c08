//! Works out again what each relay is dealt by.

use tollgate_ledger::CensusStandings;
use tollgate_protocol::{Draw, Epoch, EraNumber, Measurement, Network, Payout, Version};

use super::audit::{BrokenRule, require};

/// The standings that the next epoch must start from, unless pruned rows or a snapshot hide them.
pub struct CensusAudit(Option<CensusStandings>);

impl CensusAudit {
    pub fn new(network: &Network) -> Self {
        Self(network.genesis().snapshot.is_none().then(CensusStandings::default))
    }

    /// An epoch's rows are pruned.
    pub fn skip(&mut self) {
        self.0 = None;
    }

    /// Checks the next epoch. Its measurements are those of the draw's roster, if it had a draw.
    pub fn enter(
        &mut self,
        network: &Network,
        version: Version,
        draw: Option<&Draw>,
        measurements: &[Measurement],
        payouts: &[Payout],
    ) -> Result<(), BrokenRule> {
        let roster = draw.map(Draw::roster);
        match &mut self.0 {
            Some(standings) => {
                if let Some(roster) = roster
                    && let Some(restarted) = last_restart(network, roster.epoch)
                {
                    standings.follow_restart(version, restarted, roster);
                }
                standings.replay(network.params(), version, roster, measurements)?;
            }
            None => self.0 = roster.map(|roster| CensusStandings::after(roster, measurements)),
        }
        for payout in payouts {
            let due = match measurements.binary_search_by_key(&payout.relay, |row| row.relay) {
                Ok(index) => measurements[index].census.dealt(payout.capacity_bps),
                Err(_) => payout.capacity_bps,
            };
            require(payout.dealt_bps == due, BrokenRule::Dealt(payout.relay))?;
        }
        Ok(())
    }
}

/// The epoch that was running at the last restart before this one settled.
fn last_restart(network: &Network, epoch: Epoch) -> Option<Epoch> {
    let mut eras =
        (0..=network.era().0).rev().filter_map(|number| network.era_at(EraNumber(number)));
    let restart = eras.find(|era| era.restart.is_some() && era.start.unsettled <= epoch)?;
    Some(restart.start.epoch)
}
