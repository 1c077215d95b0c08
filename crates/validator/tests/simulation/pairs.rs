//! Every pair of operators' procedures, in both orders, between a backup and a restore.

use std::time::Duration;

use tollgate_engine::simulation::{Image, Simulation};
use tollgate_protocol::rpc::Request;
use tollgate_protocol::{Action, EraNumber, Role, Version, Witnesses};
use tollgate_validator::Versions;

use self::Procedure::*;
use crate::clients::Clients;
use crate::cluster::{Cluster, Site, endpoint, key};
use crate::cold_starts::appoint;
use crate::restores::{assert_nothing_is_lost, call_until_they_vote, customers};
use crate::witnesses::{Witness, ids, witnessed, witnesses};
use crate::{IN_CALM, soon};

const LEAVER: usize = 0;
/// The one founder that is never restored.
const SURVIVOR: usize = 4;
const NEWCOMER: usize = 5;

/// Joining and leaving each begin an era.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Procedure {
    Appoint,
    Dismiss,
    Join,
    Leave,
    PowerCut,
    Restore,
    Upgrade,
}

struct Operators<'a> {
    cluster: &'a Cluster,
    clients: Clients<'a>,
    spare_witnesses: &'a [Witness],
    backups: Vec<Image>,
    /// The machines that are in the committee.
    members: std::ops::Range<usize>,
}

impl Operators<'_> {
    fn sites(&self) -> &[Site] {
        &self.cluster.hosts[self.members.clone()]
    }

    async fn carry_out(&mut self, procedure: Procedure) {
        let cluster = self.cluster;
        match procedure {
            Appoint => appoint(cluster, self.sites(), &ids(self.spare_witnesses)).await,
            Dismiss => appoint(cluster, self.sites(), &Witnesses::default()).await,
            Join => self.join().await,
            Leave => self.leave().await,
            PowerCut => {
                self.sites().iter().for_each(|site| site.machine.cut_power());
                self.sites().iter().for_each(|site| site.machine.boot());
                call_until_they_vote(cluster, self.sites()).await;
            }
            Restore => self.restore().await,
            Upgrade => self.upgrade().await,
        }
        assert_nothing_is_lost(cluster, &self.clients, self.sites()).await;
    }

    async fn order(&self, signer: usize, action: Action) {
        soon(&self.cluster.simulation, "an order", self.clients.order(&key(signer), action)).await;
    }

    async fn join(&mut self) {
        let newcomer = key(NEWCOMER).id();
        let stake = self.cluster.network.params().validator_stake;
        self.cluster.hosts[NEWCOMER].machine.boot();
        self.order(NEWCOMER, Action::Validator { stake, endpoint: endpoint(newcomer) }).await;
        for member in self.members.clone() {
            self.order(member, Action::Approve(newcomer)).await;
        }
        self.members.end += 1;
        self.await_committee().await;
    }

    async fn leave(&mut self) {
        self.order(LEAVER, Action::Unbond(Role::Validator)).await;
        self.members.start += 1;
        self.await_committee().await;
        self.cluster.hosts[LEAVER].machine.kill();
    }

    async fn await_committee(&self) {
        let is_seated = |site: &Site| site.status().committee.len() == self.members.len();
        let are_seated = || self.sites().iter().all(is_seated);
        self.cluster.simulation.expect("the new committee", IN_CALM, are_seated).await;
    }

    async fn upgrade(&self) {
        let simulation = &self.cluster.simulation;
        let next = Version::NEWEST.next();
        let release = Versions { known: next, wanted: next };
        for site in self.sites() {
            site.install(release);
            simulation.expect("it to vote", IN_CALM, || site.machine.is_well()).await;
        }
        if !self.members.contains(&NEWCOMER) {
            self.cluster.hosts[NEWCOMER].install(release);
            self.cluster.hosts[NEWCOMER].machine.kill();
        }
        simulation.expect("the switch", IN_CALM, || self.sites()[0].status().version == next).await;
    }

    /// The old disks are left alone for longer than any timer, and then the current ones return.
    async fn restore(&self) {
        let Cluster { hosts, network, simulation, .. } = self.cluster;
        let restored = &hosts[self.members.start..SURVIVOR];
        let current = &hosts[SURVIVOR..self.members.end];
        current.iter().for_each(|site| site.machine.kill());
        for (site, backup) in restored.iter().zip(&self.backups[self.members.start..]) {
            simulation.excuse(site.machine.id());
            site.machine.restore(backup.clone());
            site.machine.boot();
        }
        simulation.wait(Duration::from_secs(80)).await;
        assert!(restored.iter().all(|site| !site.status().voting), "an old disk is voting");

        current.iter().for_each(|site| site.machine.boot());
        // Real members show each other these on their public ports.
        for site in restored {
            site.ask(Request::ShowEras(network.eras_after(EraNumber::GENESIS))).await.unwrap();
        }
        call_until_they_vote(self.cluster, self.sites()).await;
    }
}

fn lose_nothing_after(first: Procedure) {
    let all = [Appoint, Dismiss, Join, Leave, PowerCut, Restore, Upgrade];
    for second in all.into_iter().filter(|second| *second != first) {
        println!("{first:?}, and then {second:?}");
        Simulation::run(0, async |simulation| {
            let all = witnesses([0, 1, 2, 3, 4, 5, 6, 7]);
            let mut cluster = Cluster::new(&simulation, NEWCOMER);
            cluster.witnesses = ids(&all[..4]);
            (0..=NEWCOMER).for_each(|number| cluster.add(number, false));
            cluster.hosts[NEWCOMER].machine.kill();
            let story = async {
                let mut operators = Operators {
                    cluster: &cluster,
                    clients: customers(&cluster).await,
                    spare_witnesses: &all[4..],
                    backups: cluster.hosts.iter().map(|site| site.machine.image()).collect(),
                    members: 0..NEWCOMER,
                };
                assert_nothing_is_lost(&cluster, &operators.clients, operators.sites()).await;
                for procedure in [first, second, Restore] {
                    operators.carry_out(procedure).await;
                }
            };
            witnessed(&cluster, &all, story).await;
        });
    }
}

#[test]
fn no_procedure_loses_anything_after_an_appointment() {
    lose_nothing_after(Appoint);
}

#[test]
fn no_procedure_loses_anything_after_a_dismissal() {
    lose_nothing_after(Dismiss);
}

#[test]
fn no_procedure_loses_anything_after_a_newcomer_joins() {
    lose_nothing_after(Join);
}

#[test]
fn no_procedure_loses_anything_after_a_member_leaves() {
    lose_nothing_after(Leave);
}

#[test]
fn no_procedure_loses_anything_after_a_power_cut() {
    lose_nothing_after(PowerCut);
}

#[test]
fn no_procedure_loses_anything_after_a_restore() {
    lose_nothing_after(Restore);
}

#[test]
fn no_procedure_loses_anything_after_an_upgrade() {
    lose_nothing_after(Upgrade);
}
