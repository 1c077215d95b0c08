//! Keeping up with validators as they join and leave.
//!
//! A node's network file names the validators of the day that it was copied. So a node that runs for
//! long asks them, once an epoch, who sits now. Addresses are only hints, since every answer is still
//! checked; the danger is a liar who talks a node out of the honest ones.

use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tollgate_node::files::FileError;
use tollgate_node::network_file::LocalNetwork;
use tollgate_protocol::Endpoint;
use tollgate_protocol::rpc::{Request, Response};

use crate::seeds::ask_seeds;
use crate::{Direct, Route, Uplink};

/// Twice the largest committee.
const MAX_KNOWN: usize = 64;

impl Uplink {
    /// Like [`Uplink::direct`], for a node that outlives its network file. From now on it follows
    /// the committee. It saves the list beside that file, or in `data` if it may not write there.
    pub fn following(
        network_file: &Path,
        source: Option<IpAddr>,
        data: &Path,
    ) -> Result<Self, FileError> {
        let file = LocalNetwork::load(network_file, Some(data))?;
        let mut known = file.endpoints.clone();
        let id = file.network.id();
        let routes = move |known: &[Endpoint]| -> Vec<Arc<dyn Route>> {
            known.iter().map(|endpoint| Arc::new(Direct::new(id, endpoint, source)) as _).collect()
        };
        let epoch = Duration::from_millis(file.network.params().epoch_ms);
        let uplink = Self::new(file.network.clone(), routes(&known));
        let follower = uplink.clone();
        tokio::spawn(async move {
            while !follower.is_last() {
                let responses = follower.ask_all(&Request::Network).await.unwrap_or_default();
                let answers: Vec<_> = responses.into_iter().filter_map(endpoints).collect();
                let revised = if answers.is_empty() {
                    joined(known.clone(), ask_seeds(&file.seeds, source).await)
                } else {
                    revise(&known, answers)
                };
                if revised != known {
                    known = revised;
                    follower.set_routes(routes(&known));
                    if let Err(error) = file.save_endpoints(&known) {
                        tracing::warn!(%error, "the new validators' addresses were not saved");
                    }
                }
                tokio::time::sleep(epoch.mul_f32(tollgate_runtime::random_range(0.5..1.0))).await;
            }
        });
        Ok(uplink)
    }
}

fn endpoints(response: Response) -> Option<Vec<Endpoint>> {
    let Response::Network(file) = response else { return None };
    Some(joined(Vec::new(), file.endpoints))
}

/// Takes up each address that over a third of the answers name. Others are dropped only when over
/// two thirds of those asked have answered, since a few who answer may all be liars.
fn revise<T: Clone + PartialEq>(known: &[T], answers: Vec<Vec<T>>) -> Vec<T> {
    let votes = |entry: &T| answers.iter().filter(|answer| answer.contains(entry)).count();
    let named = answers.iter().flatten().filter(|entry| 3 * votes(entry) > answers.len());
    let named = joined(Vec::new(), named.cloned().collect());
    let is_decisive = 3 * answers.len() > 2 * known.len() && !named.is_empty();
    let kept = known.iter().filter(|entry| !is_decisive || named.contains(entry));
    joined(kept.cloned().collect(), named)
}

pub(crate) fn joined<T: PartialEq>(mut first: Vec<T>, more: Vec<T>) -> Vec<T> {
    for entry in more {
        if first.len() < MAX_KNOWN && !first.contains(&entry) {
            first.push(entry);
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
