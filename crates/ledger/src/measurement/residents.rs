//! What a relay's residents make of it.
//!
//! A link that wastes no time gives one user what the others leave, so a resident's pace and the
//! relay's load add up to about its capacity, however busy it is. At a relay that slows its users they
//! add up to what it lets them have. The sum is noisy, so a resident finds a relay poor only when two
//! of its last three sums were far below the turns' figure. What a majority of them find so is the score.
//!
//! There are three residents. While two find the relay poor there are five, so that two liars are
//! soon outvoted.

use tollgate_protocol::{Draw, Measurement, Params, Post, Rate, Reason, RosterRelay, Track};

use super::score::lower;

const USUAL: usize = 3;
const IN_DOUBT: usize = 5;
/// About one in fifteen of an honest relay's sums is below this share of its figure.
const POOR_PERCENT: u64 = 50;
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
    // An epoch with too few seats changes no track, so that it can be checked without its draw.
    if row.committee.is_empty() {
        return;
    }
    let epoch = draw.roster().epoch;
    for recruit in draw.recruits(params, relay) {
        if track.posts.iter().all(|post| post.seat != recruit.seat) {
            track.posts.push(recruit);
        }
    }
    // A pace is given before its epoch ends, and so reaches back into the one before.
    let before = std::mem::replace(&mut track.load_bps, row.carried_bps);
    let load = row.carried_bps.max(Rate(before.0 / 2 + row.carried_bps.0 / 2));
    // A pace is never above what was expected, so it cannot show that a relay has got faster.
    let line = Rate(track.measured_bps[0].min(relay.expected).0 / 100 * POOR_PERCENT);
    for post in &mut track.posts {
        if let Some(said) = row.paces.iter().find(|said| said.seat == post.seat) {
            let ([last, before, _], sum) = (post.poor_bps, said.bps.saturating_add(load));
            let poor_bps = [(sum < line).then_some(sum), last, before];
            *post = Post { heard: epoch, spoken: true, poor_bps, ..*post };
        }
    }
    let heard = track.posts.iter().filter(|post| post.spoken).count();
    let mut found: Vec<_> = poor(track).collect();
    found.sort_unstable();
    if let Some(&most) = found.get(heard.max(USUAL) / 2) {
        lower(row, most, Reason::Slowed);
    }
    let stays = |post: &Post| post.last > epoch && post.heard.plus(SILENT_EPOCHS) > epoch;
    track.posts.retain(stays);
}

/// The middle one of each post's last three sums, where that is poor.
fn poor(track: &Track) -> impl Iterator<Item = Rate> {
    track.posts.iter().filter_map(|post| {
        let mut sums = post.poor_bps;
        sums.sort_unstable_by_key(|sum| (sum.is_none(), *sum));
        sums[1]
    })
}
