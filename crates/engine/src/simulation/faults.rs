//! Faults drawn from the seed.
//!
//! Any number of machines may be down, cut off or slow at once. But disks are lost only within the
//! model: the validators that are Byzantine, or have lost a disk and are not well again yet, are
//! fewer than a third.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Image, Machine, NetworkFaults, Simulation};

struct RandomFaults<'a> {
    simulation: &'a Simulation,
    machines: Vec<Machine>,
    backups: Vec<Image>,
    amnesiacs: BTreeSet<usize>,
    tolerated: usize,
}

impl Simulation {
    /// Does harm for this long, to a network whose committees all tolerate so many faults. Then it
    /// heals everything, and boots every machine. It logs what it does.
    ///
    /// Faults pile up, and keep the log still for most of the time. With `lulls`, all is put right
    /// after about every third, so that they strike a network that is busy.
    pub async fn fault_schedule(&self, duration: Duration, tolerated: usize, lulls: bool) {
        let machines = self.machines();
        let liars = machines.iter().map(Machine::id).filter(|&id| !self.is_honest(id));
        let mut fault_schedule = RandomFaults {
            simulation: self,
            tolerated: tolerated.saturating_sub(liars.collect::<BTreeSet<_>>().len()),
            backups: machines.iter().map(Machine::image).collect(),
            machines,
            amnesiacs: BTreeSet::new(),
        };
        let host = self.host();
        let end = host.uptime() + duration;
        while host.uptime() < end {
            let event = fault_schedule.strike();
            tracing::info!("{:.2?}: {event}", host.uptime());
            // Some faults come close enough together to catch a view halfway.
            let longest = [50, 1_000, 4_000][self.roll(0..3)];
            self.wait(Duration::from_millis(self.roll(0..longest))).await;
            if lulls && self.roll(0..3) == 0 {
                tracing::info!("{:.2?}: a lull", host.uptime());
                fault_schedule.calm();
                self.wait(Duration::from_millis(self.roll(0..5_000))).await;
            }
        }
        fault_schedule.calm();
    }
}

impl RandomFaults<'_> {
    fn strike(&mut self) -> String {
        let simulation = self.simulation;
        self.amnesiacs.retain(|&place| !self.machines[place].is_well());
        let place = simulation.roll(..self.machines.len());
        let machine = self.machines[place].clone();
        let may_forget = self.amnesiacs.len() < self.tolerated || self.amnesiacs.contains(&place);
        match simulation.roll(0..20) {
            0 | 1 => {
                machine.kill();
                format!("machine {place} is killed")
            }
            2 => {
                machine.cut_power();
                machine.boot();
                format!("machine {place} loses power for an instant")
            }
            3 => {
                self.machines.iter().for_each(Machine::cut_power);
                self.machines.iter().filter(|_| simulation.roll(0..4) > 0).for_each(Machine::boot);
                "every machine loses power, and most come back".into()
            }
            4..=6 if may_forget => {
                let wiped = simulation.roll(0..3) == 0;
                machine.restore(if wiped { Image::default() } else { self.backups[place].clone() });
                machine.boot();
                self.amnesiacs.insert(place);
                format!("machine {place} is {}", if wiped { "wiped" } else { "rolled back" })
            }
            7 | 8 => {
                self.backups = self.machines.iter().map(Machine::image).collect();
                "backups are taken".into()
            }
            9..=11 => self.divide(),
            12 => {
                let network_faults = NetworkFaults {
                    delay: Duration::from_millis(simulation.roll(1..120)),
                    jitter: Duration::from_millis(simulation.roll(0..100)),
                    loss_per_mille: [0, 10, 100][simulation.roll(0..3)],
                };
                simulation.set_network_faults(network_faults);
                format!("{network_faults:?}")
            }
            13 => {
                let error_ms = [-3_600_000, -900, 900, 3_600_000][simulation.roll(0..4)];
                // A quorum of fast clocks would rightly take the log's time with it.
                self.machines.iter().for_each(|machine| machine.set_clock_error_ms(0));
                machine.set_clock_error_ms(error_ms);
                format!("machine {place}'s clock is {error_ms} ms ahead")
            }
            14 => {
                let time = Duration::from_millis(simulation.roll(1..300));
                machine.disk().set_sync_time(time);
                format!("machine {place} takes {time:?} to sync")
            }
            15 | 16 => {
                simulation.heal();
                "the network heals".into()
            }
            _ => {
                self.machines.iter().for_each(Machine::boot);
                "every machine is on".into()
            }
        }
    }

    fn divide(&self) -> String {
        let simulation = self.simulation;
        let (one, other): (Vec<_>, Vec<_>) =
            self.machines.iter().cloned().partition(|_| simulation.roll(0..3) == 0);
        let one_way = simulation.roll(0..4) == 0;
        simulation.heal();
        simulation.cut(&one, &other);
        if !one_way {
            simulation.cut(&other, &one);
        }
        let places: Vec<_> = one.iter().map(Machine::place).collect();
        format!("machines {places:?} are cut off{}", if one_way { ", but still hear" } else { "" })
    }

    fn calm(&self) {
        self.simulation.heal();
        self.simulation.set_network_faults(NetworkFaults::default());
        for machine in &self.machines {
            machine.set_clock_error_ms(0);
            machine.disk().set_sync_time(Duration::from_millis(1));
            machine.boot();
        }
    }
}
