//! Posts: seats that live at a relay as users, for many epochs, and say what pace they get.

use crate::{ByteCount, Digest, Draw, Epoch, Params, Rate, RelayId, RosterRelay, SeatId};

message! {
    /// What a resident has found since it last spoke.
    #[derive(Copy)]
    pub struct Pace {
        /// Where.
        pub relay: RelayId,
        /// All its bytes, over all the time that it waited for them.
        pub bps: Rate,
    }
}

document! {
    /// One seat's place as a relay's resident.
    #[derive(Copy)]
    pub struct Post {
        /// Whose.
        pub seat: SeatId,
        /// The last epoch of its term.
        pub last: Epoch,
        /// When it was drawn, or last gave a pace.
        pub heard: Epoch,
        /// Whether it has ever given one.
        pub spoken: bool,
        /// For each of its last three that was poor, that pace and the relay's load together.
        pub poor_bps: [Option<Rate>; 3],
    }

    /// A resident's word in one epoch.
    #[derive(Copy)]
    pub struct Word {
        /// Whose.
        pub seat: SeatId,
        /// Its pace.
        pub bps: Rate,
    }
}

impl Post {
    /// The most channels that one stay may name.
    pub const CHANNELS: usize = 16;
}

impl Draw {
    /// The posts that this draw fills at a relay. They go to the last of its committee, each for a
    /// quarter to seven quarters of the usual term.
    pub fn recruits(&self, params: &Params, relay: &RosterRelay) -> impl Iterator<Item = Post> {
        let group = self.group_of(relay.id).filter(|_| relay.vacancies > 0);
        let committee = group.into_iter().flat_map(|group| group.committee.iter().rev());
        committee.take(relay.vacancies.into()).map(|&place| {
            let (seat, heard) = (self.roster().seats[place as usize].id, self.roster().epoch);
            let Digest([roll, ..]) =
                Digest::of("tollgate/term/1", &(self.randomness(), relay.id, seat));
            let term = params.stay_epochs.saturating_mul(64 + u64::from(roll) * 3 / 2) / 256;
            Post { seat, last: heard.plus(term), heard, spoken: false, poor_bps: [None; 3] }
        })
    }
}

impl RosterRelay {
    /// The most that a stay over these epochs may carry and have refunded.
    pub fn stay_allowance(&self, params: &Params, first: Epoch, last: Epoch) -> ByteCount {
        let epochs = last.0.saturating_sub(first.0).saturating_add(1);
        self.expected.over_ms(epochs.saturating_mul(3 * params.stay_ms))
    }
}
