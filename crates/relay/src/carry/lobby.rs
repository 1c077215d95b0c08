//! Who is connected, and who makes room when there are too many.
//!
//! Guests have not shown a channel. When they fill the lobby, the line that has the most of them
//! loses its oldest, so a flood from one place pushes out only itself. Clients have paid an opening
//! fee. When they fill the relay, the one that has been idle longest gives way.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use tollgate_protocol::Line;

#[derive(Debug)]
pub(crate) struct Lobby {
    max_clients: usize,
    rooms: Mutex<Rooms>,
}

#[derive(Debug, Default)]
struct Rooms {
    arrivals: u64,
    guests: BTreeMap<u64, (Line, CancellationToken)>,
    /// When each last paid.
    clients: HashMap<u64, (Instant, CancellationToken)>,
}

/// One connection's place, until it is dropped.
#[derive(Debug)]
pub(crate) struct Place {
    lobby: Arc<Lobby>,
    number: u64,
    /// Cancelled when it has to make room.
    pub evicted: CancellationToken,
}

impl Lobby {
    const MAX_GUESTS: usize = 1024;
    /// A client that paid more recently than this is never evicted.
    const IDLE: Duration = Duration::from_secs(30);

    pub fn new(max_clients: usize) -> Self {
        Self { max_clients, rooms: Mutex::default() }
    }

    pub fn enter(self: &Arc<Self>, address: IpAddr) -> Place {
        let mut rooms = self.rooms.lock();
        if rooms.guests.len() >= Self::MAX_GUESTS {
            let mut lines = HashMap::new();
            for (number, (line, _)) in &rooms.guests {
                lines.entry(*line).or_insert((0, std::cmp::Reverse(*number))).0 += 1;
            }
            let oldest = lines.into_values().max().map(|(_, oldest)| oldest.0);
            oldest.and_then(|it| rooms.guests.remove(&it)).inspect(|(_, evicted)| evicted.cancel());
        }
        rooms.arrivals += 1;
        let (number, evicted) = (rooms.arrivals, CancellationToken::new());
        rooms.guests.insert(number, (Line::of(address), evicted.clone()));
        Place { lobby: self.clone(), number, evicted }
    }

    pub fn clients(&self) -> usize {
        self.rooms.lock().clients.len()
    }

    pub fn guests(&self) -> usize {
        self.rooms.lock().guests.len()
    }
}

impl Place {
    /// Whether this is, or could become, a client's place. An idle one may be evicted for it.
    pub fn make_room(&self, now: Instant) -> bool {
        let clients = &mut self.lobby.rooms.lock().clients;
        if clients.len() < self.lobby.max_clients || clients.contains_key(&self.number) {
            return true;
        }
        let idlest = clients.iter().map(|(number, (paid, _))| (*paid, *number)).min();
        let idlest = idlest.filter(|(paid, _)| now >= *paid + Lobby::IDLE);
        let evicted = idlest.and_then(|(_, number)| clients.remove(&number));
        evicted.inspect(|(_, evicted)| evicted.cancel()).is_some()
    }

    /// It has attached a channel, or paid.
    pub fn mark_paying(&self, now: Instant) {
        let mut rooms = self.lobby.rooms.lock();
        rooms.guests.remove(&self.number);
        rooms.clients.entry(self.number).or_insert_with(|| (now, self.evicted.clone())).0 = now;
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut rooms = self.lobby.rooms.lock();
        rooms.guests.remove(&self.number);
        rooms.clients.remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_from_one_line_pushes_out_only_itself() {
        let lobby = Arc::new(Lobby::new(1));
        let user = lobby.enter([192, 0, 2, 1].into());
        let flood: Vec<_> = (0..2000).map(|_| lobby.enter([192, 0, 2, 66].into())).collect();
        assert_eq!(lobby.guests(), Lobby::MAX_GUESTS);
        assert!(!user.evicted.is_cancelled() && flood[0].evicted.is_cancelled());
    }

    #[test]
    fn a_full_relay_drops_an_idle_client_for_a_new_one_and_never_a_busy_one() {
        let (lobby, now) = (Arc::new(Lobby::new(1)), Instant::now());
        let [old, new] = [(); 2].map(|()| lobby.enter([192, 0, 2, 1].into()));
        old.mark_paying(now);
        assert!(!new.make_room(now + Lobby::IDLE / 2));
        assert!(new.make_room(now + Lobby::IDLE) && old.evicted.is_cancelled());
    }
}
