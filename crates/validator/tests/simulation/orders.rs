//! A start, a backup, a restore, an export and a restart, in every order of two and of three.
//!
//! After each, every payment and epoch must be as the clients saw it. The same procedure may come twice.

use std::time::Duration;

use tollgate_validator::{Backup, Standing};

use self::Procedure::*;
use crate::IN_CALM;
use crate::clients::Clients;
use crate::cluster::{Cluster, Site};
use crate::operators::{
    BackupFolder, Sources, assert_halt, destroy, export, make_backup, put_back_handover, restart,
    restore_backup, take_the_way_out,
};
use crate::restores::{assert_nothing_is_lost, with_witnesses};
use crate::witnesses::Witness;

const ALL: [Procedure; 5] = [Start, BackUp, Restore, Export, Restart];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Procedure {
    /// Every validator loses power. One exports, and then all start again.
    Start,
    BackUp,
    /// Every disk is lost, and the last backup is restored on a validator that did not make it.
    Restore,
    /// Every disk is lost, and the network is restarted from the last backup and three witnesses' copies.
    Export,
    /// Two disks are lost, and the network is restarted from the other two.
    Restart,
}

struct Story<'a> {
    cluster: &'a Cluster,
    witnesses: &'a [Witness],
    backup: BackupFolder,
}

impl Story<'_> {
    async fn carry_out(&mut self, procedure: Procedure) {
        let cluster = self.cluster;
        let hosts = &cluster.hosts[..];
        match procedure {
            Start => {
                hosts.iter().for_each(|site| site.machine.cut_power());
                // A power cut may leave it behind a head that it has seen.
                export(cluster, &hosts[0], &Sources::default()).ok();
                hosts.iter().for_each(|site| site.machine.boot());
            }
            BackUp => self.backup = make_backup(cluster, &hosts[0]).await,
            Restore => {
                destroy(cluster, hosts);
                put_back_handover(cluster, &self.backup);
                restore_backup(cluster, &hosts[1], &self.backup);
                hosts.iter().for_each(|site| site.machine.boot());
                // Only a backup of the present log is the plain case.
                if !self.has_current_backup() && !self.heals().await {
                    assert_halt(cluster, hosts).await;
                    self.take_the_way_out();
                }
            }
            Export => {
                destroy(cluster, hosts);
                put_back_handover(cluster, &self.backup);
                self.take_the_way_out();
            }
            Restart => {
                destroy(cluster, &hosts[2..]);
                cluster.simulation.wait(Duration::from_secs(15)).await;
                hosts.iter().for_each(|site| site.machine.kill());
                let own_disk = |site| export(cluster, site, &Sources::default()).unwrap();
                let file = own_disk(&hosts[0]);
                assert!(own_disk(&hosts[1]) == file, "the exports differ");
                restart(cluster, &file, hosts, self.witnesses);
            }
        }
    }

    fn take_the_way_out(&self) {
        let witnesses = (&self.witnesses[1..], self.witnesses);
        take_the_way_out(self.cluster, &self.cluster.hosts[2..], Some(&self.backup), witnesses);
    }

    async fn heals(&self) -> bool {
        let Cluster { simulation, hosts, .. } = self.cluster;
        let votes = |site: &Site| site.status().standing == Standing::Voting;
        let has_halted = |site: &Site| site.status().phase == "needs_operator";
        let is_decided = || hosts.iter().all(votes) || hosts.iter().all(has_halted);
        simulation.expect("votes or a halt", 2 * IN_CALM, is_decided).await;
        hosts.iter().all(votes)
    }

    fn backup_log(&self) -> tollgate_protocol::NetworkId {
        Backup::open(self.backup.clone()).unwrap().log()
    }

    fn has_current_backup(&self) -> bool {
        self.backup_log() == self.cluster.network.log()
    }

    /// A backup serves across one restart, and not across two.
    async fn renew_useless_backup(&mut self) {
        let ended = self.cluster.network.before_restart().map(|ended| ended.log());
        if !self.has_current_backup() && ended != Some(self.backup_log()) {
            self.backup = make_backup(self.cluster, &self.cluster.hosts[0]).await;
        }
    }
}

fn lose_nothing_after(first: Procedure, second: Procedure, thirds: &[Procedure]) {
    for &third in thirds {
        println!("{first:?}, {second:?}, {third:?}");
        with_witnesses(async |cluster, clients: &Clients, all| {
            let backup = make_backup(cluster, &cluster.hosts[0]).await;
            let mut story = Story { cluster, witnesses: &all[..4], backup };
            assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
            for procedure in [first, second, third] {
                story.carry_out(procedure).await;
                assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
                story.renew_useless_backup().await;
            }
        });
    }
}

macro_rules! orders {
    ($($name:ident: $first:expr,)*) => {$(
        mod $name {
            use super::*;

            /// Every order of two, each with one third procedure, so that every order of the last two comes once too.
            #[test]
            fn no_order_of_two_loses_anything() {
                for second in ALL {
                    lose_nothing_after($first, second, &[third_for($first, second)]);
                }
            }

            #[test]
            fn no_other_order_of_three_loses_anything() {
                for second in ALL {
                    let mut thirds = ALL.to_vec();
                    thirds.retain(|third| *third != third_for($first, second));
                    lose_nothing_after($first, second, &thirds);
                }
            }
        }
    )*};
}

fn third_for(first: Procedure, second: Procedure) -> Procedure {
    ALL[(first as usize + second as usize) % ALL.len()]
}

orders! {
    after_a_start: Start,
    after_a_backup: BackUp,
    after_a_restore: Restore,
    after_an_export: Export,
    after_a_restart: Restart,
}
