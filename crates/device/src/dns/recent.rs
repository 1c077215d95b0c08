//! Knows a site's name under a top-level domain that no list has.
//!
//! By its labels, `news.geek.lan` is as local as `films.nas.lan`. But a search asks for `news.geek` just before.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::scope::{Scope, holds_site};

/// The C library's default: 2 attempts of 5 s at each of 3 resolvers.
const LONGEST_SEARCH: Duration = Duration::from_secs(30);
const MAX_NAMES: usize = 1024;

/// The public names under such domains that were asked for lately, oldest first.
#[derive(Default)]
pub(crate) struct RecentSites(VecDeque<(Instant, String)>);

impl RecentSites {
    /// Notes a query, and returns who may hear it.
    pub(super) fn handle_query(&mut self, name: &str, scope: Scope, now: Instant) -> Scope {
        self.0.retain(|(at, site)| now < *at + LONGEST_SEARCH && site != name);
        let mut rests = self.0.iter().filter_map(|(_, site)| name.strip_prefix(site));
        let is_search = rests.any(|rest| rest.starts_with('.'));
        if scope == Scope::Public && name.contains('.') && !holds_site(name) {
            if self.0.len() == MAX_NAMES {
                self.0.pop_front();
            }
            self.0.push_back((now, name.into()));
        }
        match scope {
            Scope::Private if is_search => Scope::Void,
            Scope::Searched | Scope::Bypassed if is_search => Scope::Public,
            scope => scope,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_kept_from_the_router_only_while_a_search_for_it_can_last() {
        let mut recent = RecentSites::default();
        let now = Instant::now();
        recent.handle_query("news.geek", Scope::Public, now);
        let mut local = |name, at| recent.handle_query(name, Scope::Private, at);
        assert_eq!(local("news.geek.lan", now), Scope::Void);
        assert_eq!(local("news.geeks.lan", now), Scope::Private);
        assert_eq!(local("news.geek.lan", now + LONGEST_SEARCH), Scope::Private);
    }
}
