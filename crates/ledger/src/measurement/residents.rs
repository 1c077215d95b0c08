//! What a relay's residents make of it.
//!
//! A link that wastes no time gives one user what the others leave, so a resident's pace and the
//! relay's load add up to about its capacity, however busy it is. At a relay that slows its users they
//! add up to what it lets them have. The sum is noisy, so it counts only when a majority of the
//! residents find it far below the turns' figure, and then it is the score.
//!
//! There are three residents. While two find the relay poor there are five, so that two liars are
//! soon outvoted.

use tollgate_protocol::{Draw, Measurement, Params, Post, Rate, Reason, RosterRelay, Track};

use super::score::lower;

const USUAL: usize = 3;
const IN_DOUBT: usize = 5;
/// One honest finding in thirty is below this share of the link.
const POOR_PERCENT: u64 = 55;
/// A post that has said nothing for this many epochs is given to another seat.
const SILENT_EPOCHS: u64 = 4;

/// How many posts the next draw should fill.
pub(super) fn vacancies(params: &Params, track: Option<&Track>) -> u8 {
    let poor = track.map_or(0, |track| poor(track).count());
    let wanted = if poor > USUAL / 2 { IN_DOUBT } else { USUAL };
    let filled = track.map_or(0, |track| track.posts.len());
    if params.stay_ms == 0 { 0 } else { wanted.saturating_sub(filled) as u8 }
}

/// Brings the posts up to date, and holds the score to what most of them found if that is poor.
pub(super) fn weigh(
    (params, draw): (&Params, &Draw),
    relay: &RosterRelay,
    row: &mut Measurement,
    track: &mut Track,
) {
    let epoch = draw.roster().epoch;
    for recruit in draw.recruits(params, relay) {
        if track.posts.iter().all(|post| post.seat != recruit.seat) {
            track.posts.push(recruit);
        }
    }
    // Residents forget at this rate too.
    track.load_bps = Rate(track.load_bps.0 / 2 + row.carried_bps.0 / 2);
    // A pace is never above what was expected, so it cannot show that a relay has got faster.
    let line = Rate(track.measured_bps[0].min(relay.expected).0 / 100 * POOR_PERCENT);
    for post in &mut track.posts {
        if let Some(said) = row.paces.iter().find(|said| said.seat == post.seat) {
            let found = said.bps.saturating_add(track.load_bps);
            *post = Post { heard: epoch, found_bps: Some(found), poor: found < line, ..*post };
        }
    }
    let heard = track.posts.iter().filter(|post| post.found_bps.is_some()).count();
    let mut found: Vec<_> = poor(track).collect();
    found.sort_unstable();
    if let Some(&most) = found.get(heard.max(USUAL) / 2) {
        lower(row, most, Reason::Slowed);
    }
    let stays = |post: &Post| post.last > epoch && post.heard.plus(SILENT_EPOCHS) > epoch;
    track.posts.retain(stays);
}

fn poor(track: &Track) -> impl Iterator<Item = Rate> {
    track.posts.iter().filter(|post| post.poor).filter_map(|post| post.found_bps)
}
