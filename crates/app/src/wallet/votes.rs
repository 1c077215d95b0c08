//! A validator's votes: on other validators, on exits and probers, and on the network's policy.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use clap::{Subcommand, ValueEnum};
use serde_json::json;
use tollgate_protocol::{
    AccountState, Action, Entry, HostingList, Motion, ProberAdmission, ProberId, Query, Refusal,
    RelayId, Role, Transaction, TxResult, ValidatorId, Version,
};
use tollgate_uplink::CallError;
use tollgate_wallet::retry;

use super::commands::Session;

#[derive(Subcommand)]
pub enum Subject {
    /// A validator that has staked. This replaces your last decision about it.
    Validator {
        /// Its id, as `tollgate found --key` prints it.
        id: ValidatorId,
    },
    /// Exits that take only second hops, and are dealt by their whole score.
    Exit {
        /// As `tollgate relay status` prints them.
        #[arg(required = true)]
        ids: Vec<RelayId>,
    },
    /// Probers, for a network that draws only approved ones.
    Prober {
        /// As `tollgate prober init` prints them.
        #[arg(required = true)]
        ids: Vec<ProberId>,
    },
}

#[derive(Subcommand)]
pub enum Setting {
    /// Where users' paths begin.
    Entry { at: EntryFlag },
    /// Whether censuses are held.
    Census { state: Switch },
    /// Which probers are drawn. Approve at least five first.
    Probers { which: ProbersFlag },
    /// Which addresses share a small part of all users. `tollgate hosting-list` builds a list.
    HostingList {
        /// It has a range such as 203.0.113.0/24 on each line.
        #[arg(required_unless_present = "none", conflicts_with = "none")]
        file: Option<PathBuf>,
        /// Vote to have no list.
        #[arg(long)]
        none: bool,
    },
}

#[derive(Clone, Copy, ValueEnum)]
pub enum EntryFlag {
    /// At an exit, unless exits are blocked.
    Exits,
    /// At a relay that is no exit. Users then pay for two hops.
    #[value(alias = "any_relay")]
    AnyRelay,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Switch {
    On,
    Off,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum ProbersFlag {
    /// All that have the stake.
    Any,
    /// Only those that validators have approved.
    Approved,
}

impl Session {
    pub async fn decide(&self, subject: Subject, is_for: bool) -> anyhow::Result<()> {
        if is_for {
            self.check_roles(&subject).await?;
        }
        let motions = match subject {
            Subject::Validator { id } => return self.decide_on_validator(id, is_for).await,
            Subject::Exit { ids } => ids.into_iter().map(|id| Motion::Exit(id, is_for)).collect(),
            Subject::Prober { ids } => {
                ids.into_iter().map(|id| Motion::Prober(id, is_for)).collect()
            }
        };
        self.cast(motions, "Voted.").await
    }

    pub async fn vote(&self, setting: Setting) -> anyhow::Result<()> {
        let motion = match setting {
            Setting::Entry { at: EntryFlag::Exits } => Motion::Entry(Entry::Exits),
            Setting::Entry { at: EntryFlag::AnyRelay } => Motion::Entry(Entry::AnyRelay),
            Setting::Census { state } => Motion::Census(state == Switch::On),
            Setting::Probers { which: ProbersFlag::Any } => Motion::Probers(ProberAdmission::Any),
            Setting::Probers { which: ProbersFlag::Approved } => {
                Motion::Probers(ProberAdmission::Approved)
            }
            Setting::HostingList { file: None, .. } => Motion::HostingList(HostingList::default()),
            Setting::HostingList { file: Some(file), .. } => {
                let list =
                    read_list(&file).with_context(|| format!("bad list {}", file.display()))?;
                let done =
                    format!("Voted for the list {}, of {} ranges.", list.digest(), list.len());
                return self.cast(vec![Motion::HostingList(list)], &done).await;
            }
        };
        self.cast(vec![motion], "Voted.").await
    }

    /// Ids all look alike. One with no stake yet may be approved ahead.
    async fn check_roles(&self, subject: &Subject) -> anyhow::Result<()> {
        let (accounts, role, other, advice): (Vec<_>, _, _, _) = match subject {
            Subject::Validator { .. } => return Ok(()),
            Subject::Exit { ids } => {
                let accounts = ids.iter().map(|id| id.account()).collect();
                (accounts, Role::Relay, Role::Prober, "a prober; use `approve prober`")
            }
            Subject::Prober { ids } => {
                let accounts = ids.iter().map(|id| id.account()).collect();
                (accounts, Role::Prober, Role::Relay, "a relay; use `approve exit`")
            }
        };
        let most = Transaction::MAX_ITEMS;
        ensure!(accounts.len() <= most, "give at most {most} ids at once");
        let read = || self.uplink.submit(Transaction::query(Query::Accounts(accounts.clone())));
        let TxResult::Accounts(states) = retry(read).await?.result else {
            bail!(CallError::Forged)
        };
        let is_other = |state| has_bond(state, other) && !has_bond(state, role);
        if let Some(index) = states.iter().position(is_other) {
            bail!("id number {} is {advice}. No vote was cast", index + 1);
        }
        Ok(())
    }

    /// Validators' refusal of a vote is not certified, so the wallet would go on trying until its time was up.
    async fn check_membership(&self) -> anyhow::Result<()> {
        let id = self.key.id::<ValidatorId>();
        if !self.uplink.validators().contains(&id) {
            // That list may be older than this key's seat.
            let account = retry(|| self.uplink.account(id.account())).await?;
            ensure!(
                has_bond(&account, Role::Validator),
                "{}; give a sitting validator's key with --key",
                Refusal::NotInCommittee
            );
        }
        Ok(())
    }

    async fn decide_on_validator(&self, id: ValidatorId, is_for: bool) -> anyhow::Result<()> {
        let (action, verb) =
            if is_for { (Action::Approve(id), "approve") } else { (Action::Evict(id), "evict") };
        self.check_membership().await?;
        self.act(action).await?;
        let text = format!(
            "Voted to {verb} validator {id:.12}. Any validator's /v1/validators has the count."
        );
        self.output.show(&json!({ "validator": id, "vote": verb }), text)
    }

    async fn cast(&self, motions: Vec<Motion>, done: &str) -> anyhow::Result<()> {
        let most = Transaction::MAX_ITEMS;
        ensure!(motions.len() <= most, "give at most {most} ids at once");
        let version = retry(|| self.uplink.tip()).await?.version;
        ensure!(
            version >= Version::FOURTH,
            "the network runs protocol version {version}, and this vote needs version 4; upgrade the validators first"
        );
        self.check_membership().await?;
        let votes = Vec::from_iter(motions.iter().map(Motion::vote));
        self.act(Action::Vote(motions)).await?;
        let text = format!(
            "{done} What over two thirds vote for holds from the next epoch. Any validator's /v1/policy has the count."
        );
        self.output.show(&json!({ "votes": votes }), text)
    }
}

fn has_bond(account: &AccountState, role: Role) -> bool {
    account.bonds.iter().any(|bond| bond.role == role)
}

fn read_list(file: &Path) -> anyhow::Result<HostingList> {
    let list: HostingList = tollgate_platform::text::read(file)?.parse()?;
    ensure!(!list.is_empty(), "it has no ranges; to vote for no list, use --none");
    Ok(list)
}
