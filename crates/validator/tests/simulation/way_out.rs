//! Each hard case halts, says so, and ends in an export from a backup and the witnesses' copies, with nothing lost.

use std::time::Duration;

use tollgate_engine::Priority;
use tollgate_engine::simulation::Simulation;
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::{Action, Epoch, Role};
use tollgate_validator::{Backup, ExportError, Shortfall, Standing, StartError};

use crate::clients::Clients;
use crate::cluster::{Cluster, Site, endpoint, key};
use crate::operators::{
    BackupFolder, Sources, assert_halt, destroy, export, gather_copies, make_backup, restart,
    restore_backup, take_the_way_out,
};
use crate::restores::{assert_nothing_is_lost, customers, restore, with_witnesses};
use crate::witnesses::{Witness, ids, witnessed, witnesses};
use crate::{IN_CALM, soon};

/// A backup, and then payments, spent notes and epochs that it lacks.
pub async fn outdated_backup(cluster: &Cluster, clients: &Clients<'_>) -> BackupFolder {
    let backup = make_backup(cluster, &cluster.hosts[0]).await;
    soon(&cluster.simulation, "a channel", clients.open_channel()).await;
    for _ in 0..2 {
        assert_nothing_is_lost(cluster, clients, &cluster.hosts[..4]).await;
    }
    cluster.simulation.wait(Duration::from_secs(2)).await;
    backup
}

/// Every validator exports from its own disk and the witnesses' copies.
fn restart_from_disks(cluster: &Cluster, witnesses: &[Witness]) {
    take_the_way_out(cluster, &cluster.hosts, None, (witnesses, witnesses));
}

pub fn shortfall(outcome: Result<Vec<u8>, StartError>) -> Shortfall {
    match outcome.map(drop) {
        Err(StartError::Export(ExportError::Undeclared(shortfall))) => shortfall,
        other => panic!("{other:?}"),
    }
}

async fn certificates(site: &Site, last: Epoch) -> Vec<tollgate_protocol::ThresholdSignature> {
    let mut signatures = Vec::new();
    for epoch in (0..=last.0).map(Epoch) {
        let Some(Response::Epoch(summary)) = site.ask(Request::Epoch(epoch)).await else {
            panic!("epoch {epoch} is lost")
        };
        signatures.push(summary.signature());
    }
    signatures
}

#[test]
fn with_one_of_four_dead_and_anothers_disk_lost_the_log_halts_and_a_restart_loses_nothing() {
    with_witnesses(async |cluster, clients, all| {
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        destroy(cluster, &cluster.hosts[2..]);
        cluster.hosts[2].machine.boot();
        assert_halt(cluster, &cluster.hosts[..3]).await;
        take_the_way_out(cluster, &cluster.hosts[..3], None, (&all[..4], &all[..4]));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

/// Cuts all power once witnesses have cosigned a settling block that no validator has executed. Returns its epoch.
async fn cut_power_before_a_cosigned_settlement(cluster: &Cluster, witnesses: &[Witness]) -> Epoch {
    let hosts = &cluster.hosts;
    let execute_in = |ms| {
        let takes = Duration::from_millis(ms);
        hosts.iter().for_each(|site| site.machine.set_work_time(Priority::Ledger, takes));
    };
    execute_in(100);
    let epoch = hosts[0].status().epoch.next();
    let has_it = |witness: &Witness| {
        witness.record.borrow().head().is_some_and(|head| head.settled.unzip().0 == Some(epoch))
    };
    cluster.simulation.expect("its cosignatures", IN_CALM, || witnesses.iter().all(has_it)).await;
    assert!(hosts.iter().all(|site| site.status().settled_epoch < Some(epoch)));
    hosts.iter().for_each(|site| site.machine.cut_power());
    execute_in(0);
    epoch
}

#[test]
fn a_settling_block_that_was_cosigned_and_never_executed_outlasts_a_power_cut_and_the_loss_of_every_disk()
 {
    with_witnesses(async |cluster, clients, all| {
        let all = &all[..4];
        let backup = outdated_backup(cluster, clients).await;
        cut_power_before_a_cosigned_settlement(cluster, all).await;
        cluster.hosts.iter().for_each(|site| site.machine.boot());
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;

        let epoch = cut_power_before_a_cosigned_settlement(cluster, all).await;
        destroy(cluster, &cluster.hosts);
        take_the_way_out(cluster, &cluster.hosts, Some(&backup), (all, all));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        certificates(&cluster.hosts[0], epoch).await;
    });
}

#[test]
fn a_restart_that_no_witness_has_cosigned_is_restored_by_another() {
    with_witnesses(async |cluster, clients, all| {
        let all = &all[..4];
        let backup = outdated_backup(cluster, clients).await;
        restart_from_disks(cluster, all);
        // They testify that they have nothing, and then take no head.
        all.iter().for_each(|witness| witness.accepts_nothing.set(true));
        let has_begun = || cluster.hosts.iter().all(|site| site.status().height > 1);
        cluster.simulation.expect("the first blocks", IN_CALM, has_begun).await;
        cluster.simulation.wait(Duration::from_secs(1)).await;
        destroy(cluster, &cluster.hosts);
        all.iter().for_each(|witness| drop(witness.record.take()));
        all.iter().for_each(|witness| witness.accepts_nothing.set(false));
        restore_backup(cluster, &cluster.hosts[0], &backup);
        cluster.hosts.iter().for_each(|site| site.machine.boot());
        assert_halt(cluster, &cluster.hosts).await;
        take_the_way_out(cluster, &cluster.hosts, Some(&backup), (all, all));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;

        // The log in between has made nothing, so that backup serves across both restarts.
        destroy(cluster, &cluster.hosts);
        take_the_way_out(cluster, &cluster.hosts, Some(&backup), (all, all));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn a_backup_serves_members_that_joined_after_it_though_every_other_key_is_lost() {
    Simulation::run(0, async |simulation| {
        let all = witnesses([0, 1, 2, 3]);
        let mut cluster = Cluster::new(&simulation, 4);
        cluster.witnesses = ids(&all);
        (0..8).for_each(|number| cluster.add(number, false));
        let (founders, later) = cluster.hosts.split_at(4);
        later.iter().for_each(|site| site.machine.kill());
        let story = async {
            let clients = customers(&cluster).await;
            let backup = outdated_backup(&cluster, &clients).await;
            let order = async |signer, action| {
                soon(&simulation, "an order", clients.order(&key(signer), action)).await;
            };
            for joiner in [4, 5] {
                let stake = cluster.network.params().validator_stake;
                let id = key(joiner).id();
                cluster.hosts[joiner].machine.boot();
                order(joiner, Action::Validator { stake, endpoint: endpoint(id) }).await;
                for member in joiner - 4..joiner {
                    order(member, Action::Approve(id)).await;
                }
                order(joiner - 4, Action::Unbond(Role::Validator)).await;
                let members = &cluster.hosts[joiner - 3..=joiner];
                let is_seated = |site: &Site| {
                    let status = site.status();
                    status.committee.len() == 4
                        && status.committee.contains(&id)
                        && status.handover.is_none()
                };
                simulation
                    .expect("the change", 3 * IN_CALM, || members.iter().all(is_seated))
                    .await;
                founders[joiner - 4].machine.kill();
                assert_nothing_is_lost(&cluster, &clients, members).await;
            }
            let copies = gather_copies(&cluster, &all);
            destroy(&cluster, &cluster.hosts);
            let sources = Sources { backup: Some(backup), copies, declares_loss: false };
            let stranger = export(&cluster, &later[2], &sources);
            assert!(matches!(stranger, Err(StartError::Export(ExportError::NoKey))));
            let file = export(&cluster, &later[0], &sources).unwrap();
            assert!(export(&cluster, &later[1], &sources).unwrap() == file);
            restart(&cluster, &file, later, &all);
            assert_nothing_is_lost(&cluster, &clients, later).await;
        };
        witnessed(&cluster, &all, story).await;
    });
}

#[test]
fn a_backup_from_before_a_restart_serves_members_that_joined_at_it_though_every_old_key_is_lost() {
    Simulation::run(0, async |simulation| {
        let all = witnesses([0, 1, 2, 3]);
        let mut cluster = Cluster::new(&simulation, 4);
        cluster.witnesses = ids(&all);
        (0..7).for_each(|number| cluster.add(number, false));
        let hosts = &cluster.hosts;
        hosts[4..].iter().for_each(|site| site.machine.kill());
        let story = async {
            let clients = customers(&cluster).await;
            let backup = Some(outdated_backup(&cluster, &clients).await);
            let copies = gather_copies(&cluster, &all);
            destroy(&cluster, hosts);
            let sources = Sources { backup: backup.clone(), copies, declares_loss: false };
            let file = export(&cluster, &hosts[2], &sources).unwrap();
            export(&cluster, &hosts[3], &sources).unwrap();
            restart(&cluster, &file, &hosts[2..6], &all);
            assert_nothing_is_lost(&cluster, &clients, &hosts[2..6]).await;

            let copies = gather_copies(&cluster, &all);
            destroy(&cluster, hosts);
            let sources = Sources { backup, copies, declares_loss: false };
            let file = export(&cluster, &hosts[4], &sources).unwrap();
            assert!(export(&cluster, &hosts[5], &sources).unwrap() == file);
            restart(&cluster, &file, &hosts[3..], &all);
            assert_nothing_is_lost(&cluster, &clients, &hosts[3..]).await;
        };
        witnessed(&cluster, &all, story).await;
    });
}

#[test]
fn an_export_is_refused_unless_a_quorums_fresh_files_reach_back_to_the_backup() {
    with_witnesses(async |cluster, clients, all| {
        let all = &all[..4];
        let too_old = outdated_backup(cluster, clients).await;
        let stale = Vec::from_iter(all.iter().map(|it| it.export_copies(&cluster.network)));
        for witness in all {
            witness.resume();
            witness.journal.borrow_mut().clear();
        }
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        cluster.simulation.wait(Duration::from_secs(10)).await;
        let backup = outdated_backup(cluster, clients).await;
        let copies = gather_copies(cluster, all);
        destroy(cluster, &cluster.hosts);
        let export_from = |place: usize, backup: &BackupFolder, copies: &[Vec<u8>]| {
            let sources = Sources {
                backup: Some(backup.clone()),
                copies: copies.into(),
                declares_loss: false,
            };
            export(cluster, &cluster.hosts[place], &sources)
        };
        assert!(matches!(shortfall(export_from(0, &too_old, &copies)), Shortfall::Copies { .. }));
        assert!(matches!(shortfall(export_from(0, &backup, &stale)), Shortfall::OldCopies(_)));
        let repeated = [&copies[..2], &copies[..2]].concat();
        let too_few = shortfall(export_from(0, &backup, &repeated));
        assert!(matches!(too_few, Shortfall::Witnesses { more: 1, .. }));
        let mut forged = copies.clone();
        forged[0][30] ^= 1;
        let refusal = export_from(0, &backup, &forged);
        assert!(matches!(refusal, Err(StartError::Export(ExportError::NotCopies(_)))));

        // What one file lacks, another has.
        let file = export_from(0, &backup, &copies).unwrap();
        let mut damaged = copies.clone();
        let middle = damaged[0].len() / 2;
        damaged[0].truncate(middle);
        damaged[1][middle] ^= 1;
        assert!(export_from(1, &backup, &damaged).unwrap() == file);
        restart(cluster, &file, &cluster.hosts, all);
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn a_relays_head_stops_an_export_from_witnesses_that_were_restored_with_the_validators() {
    with_witnesses(async |cluster, clients, all| {
        let all = &all[..4];
        let images = Vec::from_iter(cluster.hosts.iter().map(|site| site.machine.image()));
        let old = Vec::from_iter(
            all.iter().map(|it| (it.record.borrow().clone(), it.journal.borrow().clone())),
        );
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        let head = crate::restores::newest_head(&cluster.hosts[0]).await;
        restore(cluster, images);
        for (witness, (record, journal)) in all.iter().zip(old) {
            witness.record.replace(record);
            witness.journal.replace(journal);
        }
        cluster.simulation.wait(Duration::from_secs(2)).await;
        for site in &cluster.hosts {
            site.ask(Request::Head(Some(head.clone().into()))).await.unwrap();
        }
        assert_halt(cluster, &cluster.hosts).await;
        let sources = Sources { copies: gather_copies(cluster, all), ..Sources::default() };
        let refusal = shortfall(export(cluster, &cluster.hosts[0], &sources));
        assert!(matches!(refusal, Shortfall::Behind { .. }), "{refusal}");
    });
}

/// Every disk is put back as it was before a restart. The next restart must have each epoch's first certificate, and
/// the record of every spent note. `meanwhile` comes before the first restart, and may change the old disks.
fn restore_from_before_a_restart(
    next: std::ops::Range<usize>,
    meanwhile: impl AsyncFnOnce(&Cluster, &[Witness]),
    harm: impl Fn(usize, &Site),
) {
    with_witnesses(async |cluster, clients, all| {
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        let images = Vec::from_iter(cluster.hosts.iter().map(|site| site.machine.image()));
        meanwhile(cluster, all).await;
        outdated_backup(cluster, clients).await;
        let last = clients.last_epoch.get();
        let first_certificates = certificates(&cluster.hosts[0], last).await;
        take_the_way_out(cluster, &cluster.hosts, None, (&all[..4], &all[next.clone()]));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;

        for (place, (site, image)) in cluster.hosts.iter().zip(images).enumerate() {
            site.machine.restore(image);
            harm(place, site);
            site.machine.boot();
        }
        assert_halt(cluster, &cluster.hosts).await;
        for site in &cluster.hosts {
            assert!(site.ask(Request::Epoch(last)).await.is_none() && !site.freshen().await);
        }
        take_the_way_out(cluster, &cluster.hosts[1..], None, (&all[..next.end], &all[next]));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        assert_eq!(certificates(&cluster.hosts[0], last).await, first_certificates);
        let is_whole = || cluster.hosts.iter().all(|site| !site.status().backfilling);
        cluster.simulation.expect("every file of notes", IN_CALM, is_whole).await;
        soon(&cluster.simulation, "a channel", clients.open_channel()).await;
    });
}

#[test]
fn disks_from_before_a_restart_lose_no_epoch_certificate_or_note_though_one_is_empty() {
    restore_from_before_a_restart(
        0..4,
        async |_, _| {},
        |place, site| {
            if place == 0 {
                site.machine.restore(Default::default());
            }
        },
    );
}

#[test]
fn torn_disks_from_before_a_restart_lose_no_epoch_and_no_certificate() {
    restore_from_before_a_restart(
        0..4,
        async |_, _| {},
        |_, site| {
            let disk = site.machine.disk();
            disk.list()
                .iter()
                .filter(|name| name.starts_with("epochs/"))
                .for_each(|it| disk.remove(it));
        },
    );
}

#[test]
fn witnesses_that_a_restart_has_dropped_still_give_the_old_log() {
    restore_from_before_a_restart(4..8, async |_, _| {}, |_, _| {});
}

#[test]
fn a_restored_disk_and_one_survivor_lose_nothing_with_the_witnesses_copies() {
    with_witnesses(async |cluster, clients, all| {
        let backup = outdated_backup(cluster, clients).await;
        let (survivors, lost) = cluster.hosts.split_at(2);
        destroy(cluster, lost);
        cluster.simulation.wait(Duration::from_secs(15)).await;
        destroy(cluster, &survivors[1..]);
        restore_backup(cluster, &survivors[1], &backup);
        survivors[1].machine.boot();
        let is_level = || survivors[0].status().height == survivors[1].status().height;
        cluster.simulation.expect("equal heights", IN_CALM, is_level).await;
        cluster.simulation.wait(Duration::from_secs(15)).await;
        take_the_way_out(cluster, survivors, None, (&all[..4], &all[..4]));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn blocks_that_a_restore_has_dropped_do_not_end_the_replay_of_the_log_before_a_restart() {
    let drop_blocks = async |cluster: &Cluster, all: &[Witness]| drop_a_branch(cluster, all).await;
    restore_from_before_a_restart(0..4, drop_blocks, |_, _| {});
}

/// Only the first witness cosigns some blocks, and a restore drops them. It is back once the log has gone on.
async fn drop_a_branch(cluster: &Cluster, all: &[Witness]) {
    let images = Vec::from_iter(cluster.hosts.iter().map(|site| site.machine.image()));
    all[1..].iter().for_each(|witness| witness.is_down.set(true));
    cluster.simulation.wait(Duration::from_secs(3)).await;
    all[0].is_down.set(true);
    restore(cluster, images);
    all[1..].iter().for_each(|witness| witness.is_down.set(false));
    let is_past = || all[1..4].iter().all(|witness| witness.height() > all[0].height());
    cluster.simulation.expect("the log to go on", IN_CALM, is_past).await;
    all[0].is_down.set(false);
}

#[test]
fn an_export_passes_over_a_dropped_branch_though_slow_clocks_make_that_the_later() {
    with_witnesses(async |cluster, clients, all| {
        let backup = make_backup(cluster, &cluster.hosts[0]).await;
        let images = Vec::from_iter(cluster.hosts.iter().map(|site| site.machine.image()));
        all[1..].iter().for_each(|witness| witness.is_down.set(true));
        cluster.simulation.wait(Duration::from_secs(3)).await;
        all[0].is_down.set(true);
        cluster.hosts.iter().for_each(|site| site.machine.set_clock_error_ms(-600_000));
        restore(cluster, images);
        all[1..].iter().for_each(|witness| witness.is_down.set(false));
        soon(&cluster.simulation, "a payment", clients.pay()).await;
        cluster.hosts.iter().for_each(|site| site.machine.set_clock_error_ms(0));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        destroy(cluster, &cluster.hosts);
        take_the_way_out(cluster, &cluster.hosts, Some(&backup), (&all[..4], &all[..4]));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn a_backup_from_before_two_restarts_is_refused_and_a_later_one_serves() {
    with_witnesses(async |cluster, clients, all| {
        let all = &all[..4];
        let too_old = outdated_backup(cluster, clients).await;
        restart_from_disks(cluster, all);
        let later = outdated_backup(cluster, clients).await;
        restart_from_disks(cluster, all);
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        destroy(cluster, &cluster.hosts);
        restore_backup(cluster, &cluster.hosts[0], &too_old);
        cluster.hosts.iter().for_each(|site| site.machine.boot());
        assert_halt(cluster, &cluster.hosts).await;
        assert!(cluster.hosts.iter().all(|site| !site.status().voting), "an old disk is voting");
        let copies = gather_copies(cluster, all);
        let sources = Sources { backup: Some(too_old), copies, declares_loss: false };
        shortfall(export(cluster, &cluster.hosts[0], &sources));
        take_the_way_out(cluster, &cluster.hosts, Some(&later), (all, all));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn disks_that_are_torn_across_a_restarted_logs_first_snapshot_lose_no_epoch_after_another_restart()
{
    with_witnesses(async |cluster, clients, all| {
        let all = &all[..4];
        restart_from_disks(cluster, all);
        let inherited = cluster.network.origin().start.unsettled;
        outdated_backup(cluster, clients).await;
        let last = clients.last_epoch.get();
        let first_certificates = certificates(&cluster.hosts[0], last).await;
        let images = Vec::from_iter(cluster.hosts.iter().map(|site| site.machine.image()));
        restart_from_disks(cluster, all);
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        for (site, image) in cluster.hosts.iter().zip(images) {
            site.machine.restore(image);
            let disk = site.machine.disk();
            let epoch = |name: &String| name.strip_prefix("epochs/")?.parse().ok().map(Epoch);
            let is_lost =
                |name: &&String| epoch(name) >= Some(inherited) || name.ends_with("summaries");
            disk.list().iter().filter(is_lost).for_each(|name| disk.remove(name));
            site.machine.boot();
        }
        assert_halt(cluster, &cluster.hosts).await;
        restart_from_disks(cluster, all);
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        assert_eq!(certificates(&cluster.hosts[0], last).await, first_certificates);
    });
}

/// Every disk is lost. The only backup lacks a file, and the witnesses' copies do not reach back to make it again.
fn restore_without(file: &str, lost_before: u64, story: impl AsyncFnOnce(&Cluster, &Clients)) {
    Simulation::run(0, async |simulation| {
        let all = witnesses([0, 1, 2, 3]);
        let mut cluster = Cluster::new(&simulation, 4);
        cluster.witnesses = ids(&all);
        cluster.history.lost_before = Epoch(lost_before);
        (0..4).for_each(|number| cluster.add(number, false));
        let lose = async {
            let clients = customers(&cluster).await;
            let has_settled = |epoch| cluster.hosts[0].status().settled_epoch >= Some(Epoch(epoch));
            simulation.expect("two epochs", IN_CALM, || has_settled(1)).await;
            all.iter().for_each(|witness| witness.journal.borrow_mut().clear());
            simulation.expect("two more", IN_CALM, || has_settled(4)).await;
            let folder = make_backup(&cluster, &cluster.hosts[0]).await;
            soon(&simulation, "a payment", clients.pay()).await;
            let part = folder.list("backup.parts").into_iter().find(|it| it.starts_with(file));
            folder.write(&format!("backup.parts/{}", part.unwrap()), b"damaged");
            destroy(&cluster, &cluster.hosts);
            let backup = Backup::open(folder).unwrap();
            let checked = backup.check(&cluster.network.detached(), cluster.history, true).unwrap();
            checked.restore(&cluster.hosts[0].data()).unwrap();
            cluster.hosts.iter().for_each(|site| site.machine.boot());
            story(&cluster, &clients).await;
        };
        witnessed(&cluster, &all, lose).await;
    });
}

#[test]
fn a_backup_without_an_epoch_that_was_declared_lost_heals_three_empty_validators() {
    restore_without("epochs-1-", 2, async |cluster, clients| {
        let votes = |site: &Site| site.status().standing == Standing::Voting;
        cluster.simulation.expect("votes", IN_CALM, || cluster.hosts.iter().all(votes)).await;
        soon(&cluster.simulation, "a read", clients.check_channels()).await;
    });
}

#[test]
fn a_backup_without_a_file_that_is_needed_halts_and_names_that_file() {
    for (part, name, advice) in
        [("epochs-1-", "epochs/1", "history.lost_before"), ("notes-", "notes/", "--declare-loss")]
    {
        restore_without(part, 0, async |cluster, _| {
            cluster.simulation.wait(4 * IN_CALM).await;
            assert_halt(cluster, &cluster.hosts).await;
            let problem = cluster.hosts[0].status().problem.unwrap();
            assert!(problem.contains(name) && problem.contains(advice), "{problem}");
        });
    }
}
