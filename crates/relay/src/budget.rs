//! Divides the files that the process may open among all that peers can make a relay hold.
//!
//! Each kind has its own part, so no flood of one takes from another, or from the disk and the validators.

/// How many of each there may be at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Budget {
    /// Connections with no channel.
    pub unpaid: usize,
    /// Connections with one.
    pub clients: usize,
    /// Connections that have joined a session, besides its first.
    pub lanes: usize,
    /// Onward connections that are being made.
    pub dials: usize,
    /// Streams, but for the next.
    pub streams: usize,
    /// Streams to next hops behind NAT. Each has a QUIC endpoint, whose buffers are in this process.
    pub punched_streams: usize,
    /// Strangers whose datagrams are being passed to the cover site, and as many clients again.
    pub visits: usize,
}

impl Budget {
    /// Calls that a relay behind NAT is answering.
    pub const CALLS: usize = 128;
    /// Ports that a rendezvous relay is testing.
    pub const CALLBACKS: usize = 64;
    /// A dial tries this many of a name's addresses, and one to a next hop takes fewer sockets.
    pub const FILES_PER_DIAL: usize = 6;
    /// Its own socket, and one to the cover site.
    const FILES_PER_UNPAID: usize = 2;
    /// For the disk, the validators, the relay's page and its rendezvous.
    const OWN_FILES: usize = 128;

    const MAX_UNPAID: usize = 1024;
    const MAX_VISITS: usize = 512;
    const MAX_DIALS: usize = 2048;
    const MAX_STREAMS: usize = 32_768;
    const STREAMS_PER_PUNCHED: usize = 32;

    /// Raises the process's limit, whose usual 1,024 files a few dozen browsers would reach, and divides that.
    pub fn of_process(max_clients: usize) -> Self {
        let wanted = (max_clients as u64).saturating_mul(4).max(1 << 16);
        let files = rlimit::increase_nofile_limit(wanted).unwrap_or(1024).min(wanted);
        let budget = Self::within(files as usize, max_clients);
        if budget.clients < max_clients {
            tracing::warn!(
                "the system allows {files} open files, so only {} users fit",
                budget.clients
            );
        }
        budget
    }

    /// Connections get up to 2/3 of what is not set aside, and dials up to a third of the rest.
    pub fn within(files: usize, max_clients: usize) -> Self {
        let visits = Self::MAX_VISITS.min(files / 64).max(1);
        // A sixteenth is slack, for sockets that have lost their places and are still closing.
        let set_aside = Self::OWN_FILES + Self::CALLS + Self::CALLBACKS + 2 * visits + files / 16;
        let files = files.saturating_sub(set_aside).max(files / 2);
        let unpaid = Self::MAX_UNPAID.min(files / 6 / Self::FILES_PER_UNPAID);
        let connections = max_clients.saturating_mul(3).min(files / 3);
        let clients = max_clients.min(connections - connections / 4);
        let lanes = connections - clients;
        let onward = files - Self::FILES_PER_UNPAID * unpaid - clients - lanes;
        let dials = Self::MAX_DIALS.min(onward / 3 / Self::FILES_PER_DIAL);
        let streams = Self::MAX_STREAMS.min(onward - Self::FILES_PER_DIAL * dials);
        let punched_streams = streams / Self::STREAMS_PER_PUNCHED;
        Self {
            unpaid,
            clients,
            lanes,
            dials,
            streams: streams - punched_streams,
            punched_streams,
            visits,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_fit_in_any_limit_and_are_whole_in_the_one_that_a_relay_asks_for() {
        for files in [1024, 4096, 10_240, 20_000, 1 << 16] {
            let Budget { unpaid, clients, lanes, dials, streams, punched_streams, visits } =
                Budget::within(files, 4096);
            let held =
                2 * (unpaid + visits) + clients + lanes + 6 * dials + streams + punched_streams;
            assert!(held + Budget::CALLS + Budget::CALLBACKS + Budget::OWN_FILES < files);
            assert!(unpaid.min(clients).min(dials).min(punched_streams) > 0);
        }
        let whole = Budget {
            unpaid: 1024,
            clients: 4096,
            lanes: 8192,
            dials: 2048,
            streams: 31_744,
            punched_streams: 1024,
            visits: 512,
        };
        assert_eq!(Budget::within(1 << 16, 4096), whole);
    }
}
