//! Learning which mirrors the validators list.
//!
//! A mirror sees its users' addresses. So no relay, and no validators that may all be liars, can add one.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::{Mirror, ValidatorId};

use crate::{CallError, Uplink};

type Mirrors = BTreeSet<Mirror>;

impl Uplink {
    /// Brings a list up to date. That takes one request, unless a validator's differs from it.
    pub async fn mirrors(&self, known: &Mirrors) -> Result<Mirrors, CallError> {
        let (_, first) = self.ask(&Request::Mirrors, |response| self.mirrors_in(response)).await?;
        if first == *known {
            return Ok(first);
        }
        let responses = self.ask_several(&Request::Mirrors).await?;
        let lists = responses.into_iter().filter_map(|response| self.mirrors_in(response));
        let lists = Vec::from_iter(BTreeMap::from_iter(lists).into_values());
        Ok(amended(known, &lists, self.network().newest_era().max_liars()))
    }

    fn mirrors_in(&self, response: Response) -> Option<(ValidatorId, Mirrors)> {
        let Response::Mirrors(signed) = response else { return None };
        let list = signed.verify(self.network().id()).ok()?;
        let is_fresh = self.latest().is_none_or(|tip| list.epoch.next() >= tip.epoch);
        let is_member = self.network().newest_era().members.contains(&signed.signer());
        let mirrors = list.mirrors.iter().take(Mirror::MAX_LISTED).cloned().collect();
        (is_fresh && is_member).then_some((signed.signer(), mirrors))
    }
}

/// Adds or drops a mirror only on the word of more validators than can lie.
fn amended(known: &Mirrors, lists: &[Mirrors], liars: usize) -> Mirrors {
    let stands = |mirror: &&Mirror| {
        let named = lists.iter().filter(|list| list.contains(mirror)).count();
        named > liars || (known.contains(mirror) && lists.len() - named <= liars)
    };
    lists.iter().flatten().chain(known).filter(stands).cloned().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn liars_alone_can_neither_add_a_mirror_nor_drop_one() {
        let list = |names: &str| -> Mirrors {
            names.chars().map(|name| format!("https://{name}.org").parse().unwrap()).collect()
        };
        assert_eq!(amended(&list("ab"), &[list("x"), list("ab")], 1), list("ab"));
        assert_eq!(amended(&list("ab"), &[list("x"), list("bc"), list("bc")], 1), list("bc"));
    }
}
