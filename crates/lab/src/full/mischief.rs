//! The attacks that are aimed at the ledger rather than at a link.
//!
//! Each is really sent. One that the ledger must refuse and does not is a violation; what the others
//! cost honest relays shows in the payout wait.

use std::sync::Arc;
use std::time::Duration;

use tollgate_client::ChannelSize;
use tollgate_protocol::{
    ByteCount, Claims, Fact, Purpose, Receipt, SecretKey, Signed, Spend, Transaction,
};
use tollgate_uplink::Uplink;

use super::channel::Channel;
use super::identity::Identity;
use super::seat::Round;
use super::world::World;
use crate::attack;
use crate::population::Member;
use crate::scenario::Attack;

/// Starts every adversary that needs a task of its own, and lists those that cannot be acted out.
pub fn start(world: &Arc<World>, not_run: &mut Vec<String>) {
    for (place, adversary) in world.cast.scenario.adversaries.iter().enumerate() {
        match adversary.kind {
            Attack::LyingSettlementNode { .. } => {
                not_run.push(format!("adversary {}: only the live form has it", adversary.name));
            }
            Attack::DoubleSpend { .. }
            | Attack::EarlyRefund
            | Attack::OddReceipts
            | Attack::DustChannels { .. }
            | Attack::PoisonSubmissions { .. } => {
                for &member in &world.cast.all.groups[place] {
                    tokio::spawn(each_epoch(world.clone(), place, member));
                }
            }
            _ => {}
        }
    }
}

/// Whether this relay is sitting on its receipts just now. It lets them all go as an epoch ends.
pub fn hoards(world: &World, relay: usize) -> bool {
    let Some(adversary) = world.cast.adversary(Member::Relay(relay)) else { return false };
    let Attack::Hoard { hold_epochs } = adversary.kind else { return false };
    let (now, hold) = (world.now(), hold_epochs.unwrap_or(3.0).ceil().max(1.0));
    let releasing = (now + 0.01 - adversary.from.ceil()).rem_euclid(hold) < 0.07;
    (adversary.from..world.closing_time()).contains(&now) && !releasing
}

/// Lets those who replay hear a relay's claims. Each sends a few again, now and an epoch later.
pub fn overhear(world: &Arc<World>, relay: &Identity, claims: &Transaction) {
    let replayers = world.cast.scenario.adversaries.iter().zip(&world.cast.all.groups);
    let mut active =
        replayers.filter(|(it, _)| matches!(it.kind, Attack::Replay) && it.from <= world.now());
    let hears = |group: &Vec<Member>| {
        let share = group.len() as f64 / world.relays.len() as f64;
        group.contains(&Member::Relay(relay.index)) || rand::random::<f64>() < share
    };
    if active.any(|(_, group)| hears(group)) {
        let (world, uplink, claims) = (world.clone(), relay.uplink.clone(), claims.clone());
        tokio::spawn(async move {
            for later in [0.02, 1.0] {
                tokio::time::sleep(world.epochs(later)).await;
                uplink.submit(claims.clone()).await.ok();
            }
        });
    }
}

/// Has one of the ring's relays take the tag that would have been best in this draw.
pub fn steer(world: &World, round: &Round) -> Option<()> {
    let tries = world.cast.scenario.adversaries.iter().find_map(|it| match it.kind {
        Attack::SteerDraw { tries_per_epoch } if it.from <= world.now() => Some(tries_per_epoch),
        _ => None,
    });
    let mut relays = world.cast.all.relays.iter().map(|it| it.traits);
    let spare = relays.clone().position(|it| it.ring && it.adversary.is_none());
    let (tries, relay) = (tries?, &world.relays[spare.or_else(|| relays.position(|it| it.ring))?]);
    let (id, roster) = (relay.state.lock().identity.as_ref()?.id, round.draw.roster());
    let listed = roster.relays[roster.relay_place(id)?];
    let best = attack::grind(
        &world.cast.params,
        &round.draw,
        listed,
        &round.ring,
        tries.unwrap_or(10_000),
    );
    relay.state.lock().false_tag = Some(best?.0);
    Some(())
}

async fn each_epoch(world: Arc<World>, place: usize, member: Member) {
    let (adversary, uplink) = (&world.cast.scenario.adversaries[place], world.uplink(member));
    let members = world.cast.all.groups[place].len();
    for epoch in (adversary.from.floor() as u64..world.cast.scenario.epochs).map(|it| it as f64) {
        let moment = match adversary.kind {
            Attack::PoisonSubmissions { last_s, .. } => {
                1.0 - rand::random::<f64>() * last_s.unwrap_or(5.0)
                    / world.cast.scenario.size.epoch_s
            }
            _ => rand::random(),
        };
        world.until((epoch + moment).max(adversary.from)).await;
        let attacker = Attacker { world: &world, uplink: &uplink, member };
        match adversary.kind {
            Attack::DoubleSpend { relays_at_once } => {
                attacker.spend_twice(relays_at_once.unwrap_or(3)).await
            }
            Attack::DustChannels { channels_each_epoch, .. } => {
                attacker.scatter_dust(channels_each_epoch.unwrap_or(1000).div_ceil(members)).await
            }
            Attack::PoisonSubmissions { volume_factor, invalid_share, .. } => {
                let usual = world.tally.submitted.get() as f64 / world.now();
                let count = (usual * volume_factor.unwrap_or(1.0) / members as f64).ceil();
                attacker.poison(count as usize, invalid_share.unwrap_or(0.5)).await
            }
            _ => attacker.abuse_a_channel().await,
        };
    }
}

struct Attacker<'a> {
    world: &'a World,
    uplink: &'a Uplink,
    member: Member,
}

impl Attacker<'_> {
    async fn spend_twice(&self, relays: usize) -> Option<()> {
        let notes = self.world.bank.take(self.world, ChannelSize::FIRST).await?;
        let mut relays: Vec<_> = (0..relays).filter_map(|_| Some(self.relay()?.id)).collect();
        relays.sort_unstable();
        relays.dedup();
        let spend = |relay| Spend::new(self.world.network.id(), &notes, Purpose::Channel(relay));
        let spends = relays.into_iter().map(|it| self.uplink.submit(Transaction::Spend(spend(it))));
        let opened = futures::future::join_all(spends).await.into_iter().flatten().count();
        self.world.tally.must_fail(opened > 1, "one note opened several channels");
        Some(())
    }

    /// A channel's id is its note's key, so there is no clustering them: they are only small.
    async fn scatter_dust(&self, count: usize) -> Option<()> {
        let fee = self.world.cast.params.open_fee;
        let size = ChannelSize::all().find(|size| size.value() > fee)?;
        let open = |relay| Channel::open(self.world, self.uplink, relay, size, false);
        futures::future::join_all((0..count).filter_map(|_| self.relay()).map(open)).await;
        Some(())
    }

    async fn poison(&self, count: usize, invalid_share: f64) -> Option<()> {
        let mut channel = self.channel().await?;
        let good = channel.pay(self.world, ByteCount(1))?;
        let receipt = |_| match rand::random::<f64>() < invalid_share {
            true => Receipt { total: ByteCount(rand::random_range(2..1 << 20)), ..good },
            false => good,
        };
        let send = |first: usize| {
            let receipts =
                (first..count.min(first + Transaction::MAX_ITEMS)).map(receipt).collect();
            tokio::time::timeout(Duration::from_secs(10), self.send(&channel.key, receipts, false))
        };
        futures::future::join_all((0..count).step_by(Transaction::MAX_ITEMS).map(send)).await;
        Some(())
    }

    /// Sends falling, overflowing and misdirected receipts, and tries to close as the payer.
    async fn abuse_a_channel(&self) -> Option<()> {
        let (mut channel, network) = (self.channel().await?, self.world.network.id());
        let good = channel.pay(self.world, ByteCount(1000))?;
        let sign = |total| *Receipt::sign(network, &channel.key, ByteCount(total));
        let (deposit, stranger) = (channel.account.terms.deposit.0, SecretKey::generate());
        let misdirected = Receipt {
            channel: good.channel,
            ..*Receipt::sign(network, &stranger, ByteCount(5000))
        };
        let receipts =
            vec![good, sign(999), sign(0), sign(deposit + 1), sign(u64::MAX), misdirected];
        self.send(&channel.key, receipts, true).await?;
        let state = self.uplink.channels(vec![good.channel]).await.ok()?.pop()??;
        self.world.tally.must_fail(state.saved != good.total, "an odd receipt changed a total");
        self.world.tally.must_fail(state.closed, "a payer closed its own channel");
        channel.release(self.world);
        Some(())
    }

    /// Signs claims with the best key that it has: a relay's own gets it priority.
    async fn send(&self, payer: &SecretKey, receipts: Vec<Receipt>, close: bool) -> Option<Fact> {
        let own = match self.member {
            Member::Relay(relay) if !close => {
                self.world.relays[relay].state.lock().identity.clone()
            }
            _ => None,
        };
        let claims = Claims { receipts, close: close.then(|| payer.id()).into_iter().collect() };
        let key = own.as_ref().map_or(payer, |relay| &relay.key);
        let signed = Transaction::Claims(Signed::new(self.world.network.id(), key, claims));
        Some(self.uplink.submit(signed).await.ok()?.fact)
    }

    async fn channel(&self) -> Option<Channel> {
        Channel::open(self.world, self.uplink, self.relay()?, ChannelSize::FIRST, false).await
    }

    fn relay(&self) -> Option<Arc<Identity>> {
        (0..8).find_map(|_| self.world.relays[self.world.pick_relay()?].open_to_users(self.world))
    }
}
