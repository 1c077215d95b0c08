//! Counts what users pay for, and where they are, and reports that to a validator.
//!
//! A probe looks like a user until its epoch has settled, and may connect minutes early, but fetches for under a minute.
//! So a channel's bytes count only once it, or its connection, has been fetching for longer. No address leaves the relay.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::rpc::{self, Request};
use tollgate_protocol::{ByteCount, ChannelId, Params, Rate, SecretKey, Signed, UsageReport};
use tollgate_uplink::{Uplink, exchange};

use crate::carry::probe_window;
use crate::countries::Countries;

/// It is 16 times the default `max_clients`.
const MAX_CHANNELS: usize = 1 << 16;
/// A channel that has not been paid on for so many epochs must outlast a probe again.
const QUIET_EPOCHS: u32 = 6;
/// More than a probe pays for while it waits for its turn.
const FETCHING_FROM: ByteCount = ByteCount(64 << 10);

pub(crate) struct Usage {
    longest_probe: Duration,
    epoch: Duration,
    countries: Option<Countries>,
    counts: Mutex<Counts>,
}

/// A connection that pays.
pub(crate) struct Payer {
    /// Unless it comes through another relay.
    address: Option<IpAddr>,
    activity: Activity,
}

/// Since when a channel or a connection has been fetching.
#[derive(Default)]
struct Activity {
    paid: ByteCount,
    since: Option<Instant>,
}

struct Counts {
    channels: HashMap<ChannelId, Channel>,
    /// Since `reported`.
    bytes: ByteCount,
    reported: Instant,
}

struct Channel {
    activity: Activity,
    last_paid: Instant,
    uncounted: ByteCount,
}

impl Payer {
    pub fn new(address: Option<IpAddr>) -> Self {
        Self { address, activity: Activity::default() }
    }
}

impl Activity {
    /// Takes a payment, and says for how long it has been fetching.
    fn add(&mut self, more: ByteCount, now: Instant) -> Duration {
        self.paid = self.paid.saturating_add(more);
        if self.paid < FETCHING_FROM {
            return Duration::ZERO;
        }
        now - *self.since.get_or_insert(now)
    }
}

impl Usage {
    pub fn new(params: &Params, countries: Option<Countries>, now: Instant) -> Self {
        let counts = Counts { channels: HashMap::new(), bytes: ByteCount::ZERO, reported: now };
        Self {
            longest_probe: 2 * probe_window(params),
            epoch: Duration::from_millis(params.epoch_ms),
            countries,
            counts: Mutex::new(counts),
        }
    }

    pub fn handle_receipt(
        &self,
        channel: ChannelId,
        more: ByteCount,
        payer: &mut Payer,
        now: Instant,
    ) {
        let Counts { channels, bytes, .. } = &mut *self.counts.lock();
        if channels.len() >= MAX_CHANNELS && !channels.contains_key(&channel) {
            return;
        }
        let new =
            Channel { activity: Activity::default(), last_paid: now, uncounted: ByteCount::ZERO };
        let channel = channels.entry(channel).or_insert(new);
        channel.last_paid = now;
        channel.uncounted = channel.uncounted.saturating_add(more);
        if payer.activity.add(more, now).max(channel.activity.add(more, now)) <= self.longest_probe
        {
            return;
        }
        *bytes = bytes.saturating_add(std::mem::take(&mut channel.uncounted));
        if let Some((countries, address)) = self.countries.as_ref().zip(payer.address) {
            countries.add(address);
        }
    }

    /// Sends a report in each period, except while it has had nothing to say.
    pub async fn report(self: Arc<Self>, key: SecretKey, uplink: Uplink) {
        let period = Duration::from_millis(UsageReport::period_ms(uplink.network().params()));
        let mut was_unused = true;
        let mut due = Instant::now();
        loop {
            due = (due + period).max(Instant::now());
            sleep(due - Instant::now()).await;
            let report = self.take_report(Instant::now());
            let is_unused = report == UsageReport::default();
            if !(is_unused && was_unused) {
                send(&uplink, Signed::new(uplink.network().id(), &key, report), period).await;
            }
            was_unused = is_unused;
        }
    }

    fn take_report(&self, now: Instant) -> UsageReport {
        let counts = &mut *self.counts.lock();
        counts.channels.retain(|_, channel| now - channel.last_paid < QUIET_EPOCHS * self.epoch);
        let elapsed = now - std::mem::replace(&mut counts.reported, now);
        let bits = std::mem::take(&mut counts.bytes).0.saturating_mul(8);
        let traffic = Rate(bits.saturating_mul(1000) / (elapsed.as_millis() as u64).max(1));
        let users = self.countries.as_ref().map(|countries| countries.last_epoch(now));
        UsageReport { traffic, users: users.unwrap_or_default() }
    }
}

/// Always to the same validator while that answers, so that no relay is counted twice.
async fn send(uplink: &Uplink, report: Signed<UsageReport>, period: Duration) {
    let routes = uplink.home_routes(report.signer(), 0);
    let request = bytes::Bytes::from(rpc::encode(&Request::ReportUsage(report)));
    for route in routes.into_iter().take(uplink.max_liars() + 1) {
        if let Ok(Ok(_)) = timeout(period / 4, exchange(&*route, request.clone())).await {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: ByteCount = ByteCount(1_000_000);

    fn seconds(count: u64) -> Duration {
        Duration::from_secs(count)
    }

    #[test]
    fn a_pull_is_never_counted_though_it_connects_early_and_a_user_is_in_full_though_she_reconnects()
     {
        let start = Instant::now();
        let usage = Usage::new(&Params::for_epoch_ms(600_000), None, start);
        let [probe, user] = [1, 2].map(|byte| ChannelId([byte; 32]));
        let mut prober = Payer::new(None);
        usage.handle_receipt(probe, ByteCount(2_000), &mut prober, start);
        for second in 150..200 {
            usage.handle_receipt(probe, MB, &mut prober, start + seconds(second));
        }
        for second in (0..200).step_by(10) {
            usage.handle_receipt(user, MB, &mut Payer::new(None), start + seconds(second));
        }
        assert_eq!(usage.take_report(start + seconds(200)).traffic, Rate(800_000));
        assert_eq!(usage.take_report(start + seconds(230)), UsageReport::default());
    }

    #[test]
    fn direct_users_are_counted_once_an_epoch_and_rounded_up() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "10.0.0.0,10.0.0.255,IR\n10.0.1.0,10.0.1.255,RU").unwrap();
        let params = Params::for_epoch_ms(600_000);
        let start = Instant::now();
        let countries = Countries::load(&[file.path().to_owned()], &params, start).unwrap();
        let usage = Usage::new(&params, countries, start);
        let in_iran = (0..9).map(|host| Some(IpAddr::from([10, 0, 0, host])));
        let in_russia = [Some([10, 0, 1, 1].into()); 20];
        let channel = ChannelId([1; 32]);
        usage.handle_receipt(channel, MB, &mut Payer::new(None), start);
        for address in in_iran.chain(in_russia).chain([None]) {
            usage.handle_receipt(channel, MB, &mut Payer::new(address), start + seconds(200));
        }
        let users_at = |second| {
            let users = usage.take_report(start + seconds(second)).users.into_iter();
            Vec::from_iter(users.map(|(country, count)| format!("{country} {count}")))
        };
        assert!(users_at(570).is_empty());
        assert_eq!([users_at(600), users_at(1170)], [["IR 16", "RU 8"]; 2]);
        assert!(users_at(1200).is_empty());
    }
}
