//! What can be acted out on whom, and the listing of all that cannot.
//!
//! Nothing that a file says may be passed over in silence. A key that the format lacks is listed as it
//! is read. Here go the combinations that mean nothing. What only one form cannot do, that form lists.
//! And a key that is read but never used fails this module's tests.

use super::{Adversary, Aim, Attack, Event, EventKind, Form, Party, Role, Scenario, Target};

impl EventKind {
    /// Whether it can happen to such a member. Of the ring, it hits those to whom it can.
    pub fn applies_to(&self, role: Role) -> bool {
        use EventKind::*;
        match self {
            Kill | Pause | PowerLoss { .. } | SlowDisk { .. } | DiskFull => true,
            RollbackDisk { .. } | WipeDisk | CorruptDisk { .. } | ClockStep { .. } => true,
            Partition { .. } | Disconnect { .. } | DisconnectFromSettlement => true,
            Join | ThrottleLinks { .. } => true,
            // A validator has no wallet, and two of it are a liar that equivocates.
            Clone => role != Role::Validator,
            BlockFromUsers => role != Role::User,
            // These are the ones that the new reader asks.
            AuditFromScratch => role == Role::Validator,
        }
    }

    /// Whom its very name says that it hits.
    fn usual_target(&self) -> Option<Target> {
        match self {
            Self::Clone => Some(Target::Users),
            Self::BlockFromUsers | Self::ThrottleLinks { .. } => Some(Target::Relays),
            Self::AuditFromScratch => Some(Target::AllValidators),
            _ => None,
        }
    }
}

impl Attack {
    /// Whether such a member can do it.
    pub fn suits(&self, role: Role) -> bool {
        use Attack::*;
        match self {
            InflateClaim { .. } | IdentityCycling { .. } | SelfDeal { .. } => role == Role::Relay,
            FavorProbes { .. } | SharedLink { .. } | BaitAndSwitch { .. } => role == Role::Relay,
            WaitForCommittee { .. } | DropAndPad { .. } => role == Role::Relay,
            BurstLink { .. } | LinkOnCall { .. } | HoldBack => role == Role::Relay,
            BiasedReports { .. } | IdleProber => role == Role::Prober,
            TakeAndRun => role == Role::User,
            LyingSettlementNode { .. } => role == Role::Validator,
            SteerDraw { .. } | DoubleSpend { .. } | EarlyRefund | DustChannels { .. } => true,
            OddReceipts | Replay | Hoard { .. } | PoisonSubmissions { .. } => true,
        }
    }
}

impl Scenario {
    /// Events may fall in the first quiet epoch, unless it is only quiet for the run being cut short.
    pub(super) fn drop_what_cannot_happen(&mut self, quiet_epoch: bool) {
        let regions = &self.network.regions;
        let end = self.epochs as f64;
        for pair in self.network.region_rtt_ms.keys() {
            if !regions.iter().any(|a| regions.iter().any(|b| *pair == format!("{a}-{b}"))) {
                self.not_run
                    .push(format!("network.region_rtt_ms.{pair}: there are no such regions"));
            }
        }
        for mut event in std::mem::take(&mut self.events) {
            match self.fit_event(&mut event, end + f64::from(quiet_epoch)) {
                Ok(()) => self.events.push(event),
                Err(flaw) => self.not_run.push(format!("{} at {}: {flaw}", event.name, event.at)),
            }
        }
        let of_ring_relays =
            self.adversaries.iter().filter(|adversary| adversary.target == Target::RingRelays);
        let spare_relays =
            of_ring_relays.map(|adversary| adversary.share.unwrap_or(1.0)).sum::<f64>() < 1.0;
        for mut adversary in std::mem::take(&mut self.adversaries) {
            match self.fit_adversary(&mut adversary, spare_relays) {
                Ok(()) => self.adversaries.push(adversary),
                Err(flaw) => self.not_run.push(format!("{}: {flaw}", adversary.name)),
            }
        }
    }

    fn fit_event(&self, event: &mut Event, last: f64) -> Result<(), String> {
        if event.at > last {
            return Err("it comes after the last epoch".into());
        }
        let EventKind::Partition { sides, .. } = &mut event.kind else {
            event.target = event.target.or(event.kind.usual_target());
            return match event.target.ok_or("it has no target")?.role() {
                Some(role) if !event.kind.applies_to(role) => {
                    Err(format!("it befalls no {role:?}"))
                }
                _ => Ok(()),
            };
        };
        // A target that no side names is a side of its own.
        let named = event.target.take().map(Party::Target);
        if let Some(named) =
            named.filter(|named| !sides.iter().flatten().any(|party| party == named))
        {
            sides.insert(0, vec![named]);
        }
        if sides.len() == 1 {
            sides.push(vec![Party::Region(Party::REST.to_owned())]);
        }
        let is_named = |target| sides.iter().flatten().any(|party| *party == Party::Target(target));
        if is_named(Target::Leader) && is_named(Target::NextLeader) {
            return Err("it names both the leader and the next".into());
        }
        let regions = &self.network.regions;
        let is_strange = |party: &&Party| matches!(party, Party::Region(name) if name != Party::REST && !regions.contains(name));
        match sides.iter().flatten().find(is_strange) {
            Some(stranger) => Err(format!("there is no {stranger:?}")),
            None if sides.is_empty() => Err("it has no sides".into()),
            None => Ok(()),
        }
    }

    /// What the ring as a whole is to do falls to those of its members that can.
    fn fit_adversary(&self, adversary: &mut Adversary, spare_relays: bool) -> Result<(), String> {
        if adversary.from >= self.epochs as f64 {
            return Err("it starts after the last epoch".into());
        }
        if matches!(adversary.kind, Attack::HoldBack) && self.form == Form::Full {
            return Err("the full form has no bytes to hold back".into());
        }
        if adversary.target == Target::Ring {
            adversary.target = match &adversary.kind {
                Attack::SteerDraw { .. } => Target::Ring,
                Attack::SelfDeal { .. } if !spare_relays => Target::Ring,
                Attack::Replay | Attack::Hoard { .. } if spare_relays && self.ring.relays > 0.0 => {
                    Target::RingRelays
                }
                kind if kind.suits(Role::User) && kind.suits(Role::Relay) => Target::Ring,
                kind if kind.suits(Role::Relay) => Target::RingRelays,
                kind if kind.suits(Role::Prober) => Target::RingProbers,
                kind if kind.suits(Role::User) => Target::RingUsers,
                _ => Target::RingValidators,
            };
        }
        if let Attack::DustChannels { aim: Some(Aim::At(target)), .. } = adversary.kind
            && !matches!(target.role(), Some(Role::Relay | Role::Validator))
        {
            return Err(format!("dust cannot be aimed at {target:?}"));
        }
        match adversary.target.role() {
            Some(role) if !adversary.kind.suits(role) => Err(format!("no {role:?} can do it")),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::path::Path;

    use super::*;
    use crate::scenario::tests::live;

    /// Keys that both forms meet only as something that the shared code has made of them.
    const BECOMES: &[(&str, &str)] = &[
        ("relay_up_mbps", "mbps"),
        ("prober_mbps", "mbps"),
        ("offered_mbps", "demand_bps"),
        ("weight_sigma", "demand_bps"),
        ("bytes", "demand_bps"),
        ("region_rtt_ms", "rtt_ms"),
        ("user_rtt_ms", "rtt_ms"),
        ("user_loss", "loss"),
        ("user_down_mbps", "down_mbps"),
        ("user_up_mbps", "up_mbps"),
        ("settlement", "clock_error_s"),
        ("claim_over_true", "claim_mbps"),
        ("down_over_up", "mbps"),
        ("churn_per_hour", "departure"),
        ("silent_exit_share", "silent"),
        ("return_share", "returns"),
        ("away_epochs", "returns"),
        ("exit_share", "exit"),
        ("load", "load_at"),
        ("relay_pull", "pull"),
        ("origin_mbps", "origins"),
        ("origin_lump_kb", "lump_bytes"),
        ("origin_wait_ms", "wait_ms"),
        ("identities_per_link", "link"),
        ("peak_factor", "claim_mbps"),
        ("offset_s", "starts"),
        ("for_epochs", "undone"),
        ("boot_clock", "boot_clock_error_s"),
    ];

    /// The code of some files and folders, without comments and tests.
    fn code(paths: &[&str]) -> String {
        fn read(path: &Path) -> String {
            let Ok(entries) = std::fs::read_dir(path) else {
                let text = std::fs::read_to_string(path).unwrap();
                let lines = text.split("#[cfg(test)]").next().unwrap().lines();
                return lines.flat_map(|line| [line.split("//").next().unwrap(), "\n"]).collect();
            };
            entries
                .map(|entry| entry.unwrap().path())
                .filter(|child| !child.ends_with("tests.rs"))
                .map(|child| read(&child))
                .collect()
        }
        paths
            .iter()
            .map(|folder| read(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src").join(folder)))
            .collect()
    }

    fn words(code: &str) -> impl Iterator<Item = &str> {
        code.split(|character: char| !character.is_alphanumeric() && character != '_')
    }

    /// The fields of every type that a file is read into.
    fn keys() -> BTreeSet<String> {
        let code = code(&["scenario/tables.rs", "scenario/event.rs", "scenario/adversary.rs"]);
        let types = code
            .split("\n}\n")
            .filter(|item| item.contains("#[derive(") && !item.contains("\nfn "));
        let fields =
            types.flat_map(|item| item.rsplit_once(": ").map_or("", |field| field.0).split(": "));
        fields
            .filter_map(|before| words(before).last())
            .filter(|word| !word.is_empty())
            .map(Into::into)
            .collect()
    }

    #[test]
    fn every_key_that_is_read_is_used_by_both_forms() {
        let keys = keys();
        assert!(
            ["queue_ms", "aim", "flap_s", "top_up_share"].iter().all(|key| keys.contains(*key))
        );
        let shared = code(&["population", "scenario"]);
        for form in [&["live", "attack"][..], &["full", "rig", "attack"]] {
            let code = code(form);
            let used: BTreeSet<_> = words(&code).collect();
            let is_used = |key: &&String| match BECOMES.iter().find(|pair| pair.0 == **key) {
                Some((_, made)) => shared.contains(made) && used.contains(made),
                None => used.contains(key.as_str()),
            };
            let ignored: Vec<_> = keys.iter().filter(|key| !is_used(key)).collect();
            assert!(ignored.is_empty(), "the {} form ignores {ignored:?}", form[0]);
        }
    }

    #[test]
    fn what_means_nothing_is_listed() {
        let scenario = live(
            "relay_up_mbps = { dist = 'pareto', median = 9, sigma = 1 }
             prober_mbps = { dist = 'choice', values = [9], skew = 1 }
             [network]\nregions = ['a']\nregion_rtt_ms = { a-z = 9 }
             [[events]]\nkind = 'block_from_users'\nat = 1\ntarget = 'users'
             [[adversaries]]\nkind = 'dust_channels'\ntarget = 'users'\naim = 'moon'
             [[adversaries]]\nkind = 'inflate_claim'\ntarget = 'users'",
        );
        let listed = ["relay_up_mbps", "prober_mbps", "a-z", "block_from", "dust", "inflate_claim"];
        assert_eq!(scenario.not_run.len(), listed.len(), "{:?}", scenario.not_run);
        assert!(
            listed
                .iter()
                .all(|expected| scenario.not_run.iter().any(|line| line.contains(expected)))
        );
        assert!(scenario.events.is_empty() && scenario.adversaries.is_empty());
    }

    #[test]
    fn what_the_ring_is_to_do_falls_to_its_members_that_can() {
        let adversary = |kind| format!("[[adversaries]]\nkind = '{kind}'\ntarget = 'ring'\n");
        let kinds = ["inflate_claim", "biased_reports", "take_and_run", "lying_settlement_node"];
        let scenario = live(&kinds.map(adversary).concat());
        let targets: Vec<_> =
            scenario.adversaries.iter().map(|adversary| adversary.target).collect();
        use Target::*;
        assert_eq!(targets, [RingRelays, RingProbers, RingUsers, RingValidators]);
    }
}
