//! What an epoch's probers said. A version reads the fields that it knows, so a later one can add more.

use tollgate_protocol::{Draw, LotteryTicket, PrefixGroup, ProberId, ProberReport, Roster};

/// One epoch's probing.
#[derive(Clone, Copy)]
pub enum Round<'a> {
    /// It ended before its beacon came.
    Undrawn(&'a Roster),
    /// The function is given a relay's index in the roster, and its group.
    Drawn(&'a Draw, &'a (dyn Fn(usize, &PrefixGroup) -> Evidence + Sync)),
}

/// What one relay's committee said.
#[derive(Default)]
pub struct Evidence {
    /// In the committee's order, with no pulls but those that the draw or the lottery chose.
    pub reports: Vec<ProberReport>,
    /// The lottery tickets of those that made routine pulls.
    pub tickets: Vec<(ProberId, LotteryTicket)>,
}

impl Round<'_> {
    /// Who was to be measured.
    pub fn roster(&self) -> &Roster {
        match self {
            Self::Undrawn(roster) => roster,
            Self::Drawn(draw, _) => draw.roster(),
        }
    }
}
