//! A block is final, and every disk that had its batches is restored from a backup.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use tollgate_engine::simulation::{Image, Simulation};
use tollgate_engine::wire::{Interceptor, Topic, Transport};
use tollgate_protocol::rpc::Request;
use tollgate_protocol::{Query, Transaction, ValidatorId};

use crate::clients::Clients;
use crate::cluster::{Cluster, key};
use crate::operators::{assert_halt, take_the_way_out};
use crate::restores::{assert_nothing_is_lost, back_up, call_until_they_vote, customers, restore};
use crate::witnesses::{Witness, ids, witnessed, witnesses};

const BATCHES: &[Topic] = &[Topic::Application];
const BLOCKS: &[Topic] = &[Topic::Blocks, Topic::Backfill];

/// While it is set, the fourth validator gets nothing on these topics.
struct Withheld(AtomicBool, &'static [Topic]);

impl Interceptor for Withheld {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        let mut to = to.to_vec();
        if self.1.contains(&topic) && self.0.load(Relaxed) {
            to.retain(|id| *id != key(3).id());
        }
        wire.send(topic, &to, body);
    }
}

/// Tells what follows once three validators are killed, with final blocks of which the fourth lacks a part.
fn after_the_loss(
    withheld: &'static [Topic],
    were_cosigned: bool,
    story: impl AsyncFnOnce(&Cluster, &Clients, &[Witness], Vec<Image>),
) {
    Simulation::run(0, async |simulation| {
        let all = witnesses([0, 1, 2, 3]);
        let cut = Arc::new(Withheld(AtomicBool::new(false), withheld));
        let mut cluster = Cluster::new(&simulation, 4);
        cluster.witnesses = ids(&all);
        cluster.interceptor = Some(cut.clone());
        (0..4).for_each(|number| cluster.add(number, false));
        let (three, [fourth]) = cluster.hosts.split_at(3) else { unreachable!() };
        let lose = async {
            let clients = customers(&cluster).await;
            let images = back_up(&cluster, &clients).await;
            all.iter().for_each(|witness| witness.is_down.set(!were_cosigned));
            cut.0.store(true, Relaxed);
            for nonce in 0..2 {
                let query = Transaction::Query { nonce, query: Query::Accounts(Vec::new()) };
                let answer = three[0].ask(Request::Submit(query));
                simulation.host().within(Duration::from_secs(1), answer).await;
                simulation.wait(Duration::from_millis(500)).await;
            }
            assert!(fourth.status().height < fourth.status().known_height);
            three.iter().for_each(|site| site.machine.kill());
            all.iter().for_each(|witness| witness.is_down.set(true));
            cut.0.store(false, Relaxed);
            simulation.wait(Duration::from_secs(1)).await;
            story(&cluster, &clients, &all, images).await;
        };
        witnessed(&cluster, &all, lose).await;
    });
}

#[test]
fn the_log_goes_on_past_batches_that_nobody_has_and_no_witness_cosigned() {
    after_the_loss(BATCHES, false, async |cluster, clients, all, images| {
        restore(cluster, images.iter().take(3).cloned());
        all.iter().for_each(|witness| witness.is_down.set(false));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        // One learns of the write-off again from its peers, and then all from the witnesses.
        for count in [1, 4] {
            restore(cluster, images.iter().take(count).cloned());
            assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        }
    });
}

#[test]
fn no_batch_is_written_off_while_the_witnesses_that_have_it_are_away() {
    after_the_loss(BATCHES, true, async |cluster, clients, all, images| {
        let height = cluster.hosts[3].status().height;
        restore(cluster, images.into_iter().take(3));
        cluster.simulation.wait(Duration::from_secs(60)).await;
        assert!(cluster.hosts.iter().all(|site| site.status().height == height));
        all.iter().for_each(|witness| witness.is_down.set(false));
        call_until_they_vote(cluster, &cluster.hosts).await;
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

/// Consensus cannot build on a block that nobody has. See journal/bugs/bug-record-6-lost-batches.md.
#[test]
fn a_final_block_of_which_only_the_votes_are_left_halts_the_log_and_a_restart_loses_nothing() {
    after_the_loss(BLOCKS, false, async |cluster, clients, all, images| {
        restore(cluster, images.into_iter().take(3));
        all.iter().for_each(|witness| witness.is_down.set(false));
        assert_halt(cluster, &cluster.hosts).await;
        take_the_way_out(cluster, &cluster.hosts, None, (all, all));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn an_export_from_before_a_write_off_executes_that_block_without_its_batches() {
    after_the_loss(BATCHES, false, async |cluster, clients, all, images| {
        let found = Vec::from_iter(cluster.hosts.iter().map(|site| site.machine.image()));
        restore(cluster, images.into_iter().take(3));
        all.iter().for_each(|witness| witness.is_down.set(false));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        cluster.hosts.iter().zip(found).for_each(|(site, image)| site.machine.restore(image));
        take_the_way_out(cluster, &cluster.hosts, None, (all, all));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn witnesses_heal_a_log_that_is_stuck_at_a_lost_block_once_its_survivor_is_restored_too() {
    after_the_loss(BLOCKS, false, async |cluster, clients, all, images| {
        restore(cluster, images.iter().take(3).cloned());
        all.iter().for_each(|witness| witness.is_down.set(false));
        cluster.simulation.wait(crate::IN_CALM).await;
        restore(cluster, images);
        call_until_they_vote(cluster, &cluster.hosts).await;
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn blocks_that_one_restore_has_dropped_do_not_come_back_from_a_witness_at_the_next() {
    restore_twice(&[], 0);
}

#[test]
fn blocks_that_one_restore_has_dropped_do_not_come_back_once_the_list_has_shrunk() {
    restore_twice(&[0, 1, 2], 0);
}

#[test]
fn blocks_that_one_restore_has_dropped_do_not_come_back_on_the_word_of_newer_witnesses() {
    restore_twice(&[0, 1, 4, 5], 0);
}

#[test]
fn blocks_that_one_restore_has_dropped_do_not_overtake_the_copies_of_late_witnesses() {
    restore_twice(&[], 300);
}

#[test]
fn blocks_that_one_restore_has_dropped_do_not_come_back_with_later_ones_that_newer_witnesses_have()
{
    restore_twice(&[0, 1, 4, 5], 300);
}

#[test]
fn blocks_that_one_restore_has_dropped_do_not_come_back_once_every_witness_is_replaced() {
    restore_twice(&[4, 5, 6, 7], 0);
}

#[test]
fn a_witness_that_is_ahead_may_return_just_as_restored_validators_first_vote() {
    crate::restores::with_witnesses(async |cluster, clients, all| {
        back_up(cluster, clients).await;
        let images = Vec::from_iter(cluster.hosts.iter().map(|site| site.machine.image()));
        all[1..].iter().for_each(|witness| witness.is_down.set(true));
        cluster.simulation.wait(Duration::from_secs(3)).await;
        all[0].is_down.set(true);
        restore(cluster, images);
        all[1..].iter().for_each(|witness| witness.is_down.set(false));
        call_until_they_vote(cluster, &cluster.hosts).await;
        // They can finish no block before it is heard.
        let machines = cluster.simulation.machines();
        cluster.simulation.partition(&machines[..2], &machines[2..]);
        all[0].is_down.set(false);
        cluster.simulation.wait(Duration::from_secs(2)).await;
        cluster.simulation.heal();
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

/// Between the restores, a `later_list` is appointed unless it is empty. At the second, the witnesses that have the
/// true blocks are late, and then so far away.
fn restore_twice(later_list: &[usize], delay_ms: u64) {
    crate::restores::with_witnesses(async |cluster, clients, all| {
        let wait = async |seconds| cluster.simulation.wait(Duration::from_secs(seconds)).await;
        let set_down =
            |some: &[Witness], is_down| some.iter().for_each(|it| it.is_down.set(is_down));
        let (ahead, others) = all.split_at(1);
        let mut images = back_up(cluster, clients).await;
        if delay_ms > 0 {
            // So the first copies to be given back reach into the dropped blocks.
            images = cluster.hosts.iter().map(|site| site.machine.image()).collect();
        }
        set_down(others, true);
        wait(3).await;
        set_down(ahead, true);
        restore(cluster, images.clone());
        set_down(others, false);
        call_until_they_vote(cluster, &cluster.hosts).await;
        if delay_ms > 0 {
            wait(3).await;
        }
        set_down(ahead, false);
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        if !later_list.is_empty() {
            let list =
                later_list.iter().filter_map(|&place| ids(&all[place..=place]).iter().next());
            let list = Vec::from_iter(list).try_into().unwrap();
            crate::cold_starts::appoint(cluster, &cluster.hosts, &list).await;
            // Unless one is kept, nobody else has the blocks that have followed the appointment.
            if later_list.iter().any(|&place| place < 4) {
                all[4..].iter().for_each(|witness| witness.journal.borrow_mut().clear());
            }
        }

        if !later_list.is_empty() && delay_ms > 0 {
            wait(3).await;
        }

        let holders = &all[1..4];
        set_down(holders, true);
        restore(cluster, images);
        wait(30).await;
        holders.iter().for_each(|witness| witness.delay.set(Duration::from_millis(delay_ms)));
        set_down(holders, false);
        call_until_they_vote(cluster, &cluster.hosts).await;
        holders.iter().for_each(|witness| witness.delay.set(Duration::ZERO));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
    });
}

#[test]
fn a_disk_that_is_found_after_a_write_off_follows_the_log() {
    after_the_loss(BATCHES, false, async |cluster, clients, all, images| {
        let found = cluster.hosts[0].machine.image();
        restore(cluster, images.into_iter().take(3));
        all.iter().for_each(|witness| witness.is_down.set(false));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        restore(cluster, [found]);
        cluster.simulation.wait(crate::IN_CALM).await;
        let status = cluster.hosts[0].status();
        assert_eq!(status.problem, None, "it has executed what was written off");
    });
}

#[test]
fn the_log_goes_on_when_every_disk_is_put_back_from_before_a_write_off() {
    after_the_loss(BATCHES, false, async |cluster, clients, all, images| {
        let found = Vec::from_iter(cluster.hosts.iter().map(|site| site.machine.image()));
        restore(cluster, images.into_iter().take(3));
        all.iter().for_each(|witness| witness.is_down.set(false));
        assert_nothing_is_lost(cluster, clients, &cluster.hosts).await;
        restore(cluster, found);
        cluster.simulation.wait(crate::IN_CALM).await;
        assert_eq!(cluster.hosts[0].status().problem, None, "no disk has the pledges");
    });
}
