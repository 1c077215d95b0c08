//! Shares the checker's record among the generator hosts, since no one machine could hold it.
//!
//! Each host keeps and checks all that is about its own relays. What it hears about another host's relays,
//! through its probers and attackers, it sends there.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tollgate_checker::{Entry, QueryId, Recorder};
use tollgate_protocol::{ChannelId, RelayId, Timestamp};

use super::mail::{Mail, Message};
use super::setup::Setup;
use crate::population::Member;

/// Says which host each entry belongs on.
struct Sorter {
    here: usize,
    hosts: usize,
    /// The hosts of the relays that are not here, and of the channels that lead to those.
    relays: HashMap<RelayId, usize>,
    channels: RwLock<HashMap<ChannelId, usize>>,
    /// When each read of channels first left.
    asked: Mutex<HashMap<QueryId, Timestamp>>,
}

/// A handle on this host's record that sends on whatever belongs on another's.
pub fn share(own: &Recorder, setup: &Setup, mail: &Mail) -> Recorder {
    let here = setup.cluster.here;
    let hosts = setup.cluster.followers;
    if hosts == 1 {
        return own.clone();
    }
    let host = |(id, (index, _)): (&RelayId, &(usize, u64))| {
        Some((*id, setup.host_of(Member::Relay(*index)))).filter(|(_, host)| *host != here)
    };
    let relays: HashMap<_, _> = setup.relay_keys.iter().filter_map(host).collect();
    own.record_all(relays.keys().copied().map(Entry::Elsewhere).collect());
    let sorter =
        Sorter { here, hosts, relays, channels: RwLock::default(), asked: Mutex::default() };
    let mail = mail.clone();
    own.filtered(Arc::new(move |heard, entries| {
        let mut sorted = sorter.sort(heard, entries);
        let kept = sorted.remove(&here).unwrap_or_default();
        for (host, entries) in sorted {
            mail.send(host, Message::Heard(heard, entries));
        }
        kept
    }))
}

impl Sorter {
    fn sort(&self, heard: Timestamp, entries: Vec<Entry>) -> BTreeMap<usize, Vec<Entry>> {
        let mut sorted = BTreeMap::<_, Vec<_>>::new();
        let mut put = |host, entry| sorted.entry(host).or_default().push(entry);
        for mut entry in entries {
            let host = match &mut entry {
                Entry::Dishonest(_) | Entry::Unbonded { .. } => {
                    (0..self.hosts).for_each(|host| put(host, entry.clone()));
                    continue;
                }
                Entry::ReportsSaved { prober, epoch, channels } => {
                    let mut parts = BTreeMap::from([(self.here, Vec::new())]);
                    for saved in channels {
                        parts.entry(self.host_of(saved.0)).or_default().push(*saved);
                    }
                    for (host, channels) in parts {
                        put(host, Entry::ReportsSaved { prober: *prober, epoch: *epoch, channels });
                    }
                    continue;
                }
                Entry::Paid { payment, terms: Some(terms), height } => {
                    if let Some(&host) = self.relays.get(&terms.relay) {
                        self.channels.write().insert(terms.id, host);
                    }
                    // Its notes and its purse are judged here.
                    put(
                        self.here,
                        Entry::Paid { payment: payment.clone(), terms: None, height: *height },
                    );
                    self.host_of(terms.id)
                }
                Entry::Opened(terms) => {
                    if let Some(&host) = self.relays.get(&terms.relay) {
                        self.channels.write().insert(terms.id, host);
                    }
                    self.host_of(terms.id)
                }
                Entry::Asked(query) => {
                    self.asked.lock().entry(*query).or_insert(heard);
                    self.here
                }
                Entry::Read { channel, asked, query_id, .. } => {
                    let host = self.host_of(*channel);
                    // A repeat may get the first copy's answer, and that host never saw the first leave.
                    if host != self.here {
                        let first = query_id.and_then(|id| self.asked.lock().get(&id).copied());
                        *asked = first.unwrap_or(*asked);
                    }
                    host
                }
                Entry::Reported { relay, .. } => *self.relays.get(relay).unwrap_or(&self.here),
                Entry::Signed { channel, .. }
                | Entry::Saved { channel, .. }
                | Entry::Released { channel, .. }
                | Entry::Closed { channel, .. }
                | Entry::NoUser(channel)
                | Entry::ProbeDisclosed(channel) => self.host_of(*channel),
                _ => self.here,
            };
            put(host, entry);
        }
        sorted
    }

    fn host_of(&self, channel: ChannelId) -> usize {
        *self.channels.read().get(&channel).unwrap_or(&self.here)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{ByteCount, ChannelTerms, Epoch, ProberId};

    use super::*;

    #[test]
    fn a_probers_entries_go_to_the_hosts_of_their_relays() {
        let [near, far] = [1, 2].map(|byte| ChannelTerms {
            id: ChannelId([byte; 32]),
            relay: RelayId([byte; 32]),
            deposit: ByteCount(9),
            expires: Epoch(9),
        });
        let sorter = Sorter {
            here: 0,
            hosts: 3,
            relays: [(far.relay, 2)].into(),
            channels: RwLock::default(),
            asked: Mutex::default(),
        };
        let signed = |terms: ChannelTerms| Entry::Signed { channel: terms.id, total: ByteCount(5) };
        let disclosed = |all: &[ChannelTerms]| Entry::ReportsSaved {
            prober: ProberId([3; 32]),
            epoch: Epoch(0),
            channels: all.iter().map(|terms| (terms.id, ByteCount(5))).collect(),
        };
        let opened = [near, far].map(Entry::Opened);
        let entries = [&opened[..], &[signed(near), signed(far), disclosed(&[near, far])]].concat();
        let all_about = |terms| vec![Entry::Opened(terms), signed(terms), disclosed(&[terms])];
        assert_eq!(
            sorter.sort(Timestamp(0), entries),
            [(0, all_about(near)), (2, all_about(far))].into()
        );
    }
}
