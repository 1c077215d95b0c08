//! Keeping up with validators as they join and leave.
//!
//! A node's network file names the validators of the day that it was copied. So a node that runs for
//! long asks them, once an epoch, who sits now. Addresses are only hints, since every answer is still
//! checked; the danger is a liar who talks a node out of the honest ones.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use tollgate_node::files;
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::{Endpoint, Network};

use crate::{Direct, Uplink};

const FORMAT: u32 = 2;
/// Twice the largest committee.
const MAX_KNOWN: usize = 64;

impl Uplink {
    /// Like [`Uplink::direct`], for a node that outlives its network file. From now on it follows
    /// the committee, and remembers it in its data folder.
    pub fn following(
        network: Network,
        endpoints: &[Endpoint],
        source: Option<IpAddr>,
        data: &Path,
    ) -> Self {
        let file = data.join("validators");
        let remembered = files::load(&file, FORMAT).ok().flatten().unwrap_or_default();
        let mut known = joined(endpoints.to_vec(), remembered);
        let id = network.id();
        let routes = move |known: &[Endpoint]| {
            known
                .iter()
                .map(|endpoint| std::sync::Arc::new(Direct::new(id, endpoint, source)) as _)
                .collect()
        };
        let epoch = Duration::from_millis(network.params().epoch_ms);
        let uplink = Self::new(network, routes(&known));
        let follower = uplink.clone();
        tokio::spawn(async move {
            while !follower.is_last() {
                let responses = follower.ask_all(&Request::Network).await.unwrap_or_default();
                let revised = revise(&known, responses.into_iter().filter_map(addresses).collect());
                if revised != known {
                    known = revised;
                    follower.set_routes(routes(&known));
                    if let Err(error) = files::save(&file, FORMAT, &known) {
                        tracing::warn!(%error, "the new validators' addresses were not saved");
                    }
                }
                tokio::time::sleep(epoch.mul_f32(tollgate_runtime::random_range(0.5..1.0))).await;
            }
        });
        uplink
    }
}

fn addresses(response: Response) -> Option<Vec<Endpoint>> {
    let Response::Network(file) = response else { return None };
    Some(file.endpoints)
}

/// Takes up each address that over a third of the answers name. Others are dropped only when over
/// two thirds of those asked have answered, since a few who answer may all be liars.
fn revise<T: Ord + Clone>(known: &[T], answers: Vec<Vec<T>>) -> Vec<T> {
    let (answered, mut votes) = (answers.len(), BTreeMap::<T, usize>::new());
    for address in answers.into_iter().flat_map(|answer| joined(Vec::new(), answer)) {
        *votes.entry(address).or_default() += 1;
    }
    votes.retain(|_, votes| 3 * *votes > answered);
    let is_decisive = 3 * answered > 2 * known.len() && !votes.is_empty();
    let kept = known.iter().filter(|address| !is_decisive || votes.contains_key(*address));
    joined(kept.cloned().collect(), votes.into_keys().collect())
}

fn joined<T: PartialEq>(mut first: Vec<T>, more: Vec<T>) -> Vec<T> {
    for address in more {
        if first.len() < MAX_KNOWN && !first.contains(&address) {
            first.push(address);
        }
    }
    first
}

#[cfg(test)]
mod tests {
    /// Each letter is an address, and each word an answer.
    fn revise(known: &str, answers: &str) -> String {
        let list = |letters: &str| letters.chars().map(String::from).collect::<Vec<_>>();
        super::revise(&list(known), answers.split_whitespace().map(list).collect()).concat()
    }

    #[test]
    fn a_newcomer_is_taken_up_and_a_leaver_dropped() {
        assert_eq!(revise("abcd", "bcde bcde bcde"), "bcde");
    }

    #[test]
    fn one_liar_among_honest_answers_changes_nothing_however_often_it_repeats_itself() {
        assert_eq!(revise("abcd", "abcd abcd xxxx"), "abcd");
    }

    #[test]
    fn a_lone_answer_can_add_addresses_and_never_take_one_away() {
        assert_eq!(revise("abcd", "wxyz"), "abcdwxyz");
        assert_eq!(revise("abcd", ""), "abcd");
    }
}
