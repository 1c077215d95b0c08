//! How far validators say that their backups reach. The copies after that are all that could bring the ledger back.

use std::collections::BTreeMap;

use tollgate_protocol::{Extension, NetworkId, ValidatorId};
use tollgate_uplink::Uplink;

/// The height of each validator's newest backup of the present log.
#[derive(Default)]
pub struct Backups(BTreeMap<ValidatorId, u64>);

impl Backups {
    /// Takes what an offer says. One of an earlier release says nothing.
    pub fn hear(&mut self, from: ValidatorId, offer: &Extension, log: NetworkId) {
        match offer.backup(log) {
            Some(height) => self.0.insert(from, height),
            None => self.0.remove(&from),
        };
    }

    /// The highest block that an honest one of the sitting validators has backed up.
    pub fn covered_among(&mut self, uplink: &Uplink) -> Option<u64> {
        let validators = Vec::from_iter(uplink.routes().iter().filter_map(|it| it.validator()));
        self.covered(&validators, uplink.max_liars())
    }

    fn covered(&mut self, validators: &[ValidatorId], max_liars: usize) -> Option<u64> {
        self.0.retain(|validator, _| validators.contains(validator));
        let mut heights = Vec::from_iter(self.0.values().copied());
        heights.sort_unstable();
        heights.into_iter().nth_back(max_liars)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::{Ancestry, Head, Timestamp};

    use super::*;

    #[test]
    fn it_takes_the_word_of_more_sitting_validators_than_may_lie_about_this_log() {
        let [log, ended] = [1, 2].map(|byte| NetworkId([byte; 32]));
        let validators = [1, 2, 3, 4, 5].map(|byte| ValidatorId([byte; 32]));
        let head = Authority::default().certify(Head {
            ancestry: Ancestry::ORIGIN,
            time: Timestamp(0),
            settled: None,
            witnesses: Default::default(),
        });
        let mut backups = Backups::default();
        let mut covered_after = |place: usize, said: Option<(NetworkId, u64)>| {
            let offer = Extension {
                head: head.clone(),
                from: Ancestry::ORIGIN,
                blocks: Vec::new(),
                cosignatures: Vec::new(),
                copies: Vec::from_iter(said.map(|(log, at)| Extension::backup_item(log, at))),
            };
            backups.hear(validators[place], &offer, log);
            backups.covered(&validators[..4], 1)
        };
        assert_eq!(covered_after(0, Some((log, u64::MAX))), None);
        assert_eq!(covered_after(4, Some((log, 900))), None);
        assert_eq!(covered_after(1, Some((ended, 800))), None);
        assert_eq!(covered_after(2, Some((log, 70))), Some(70));
        assert_eq!(covered_after(3, Some((log, 50))), Some(70));
        assert_eq!(covered_after(2, None), Some(50));
    }
}
