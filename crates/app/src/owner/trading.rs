//! Ties a key's swaps to its wallet, in the same way for a command, a client and a relay.

use std::sync::Arc;

use tollgate_platform::home::Home;
use tollgate_protocol::{Network, SecretKey};
use tollgate_swap::{Customer, SwapError};
use tollgate_uplink::Uplink;
use tollgate_wallet::predates_names;

use super::{Reply, Request, ask_once};
use crate::Cause;

/// The swaps of a node that does not hold its wallet open, such as a relay.
pub fn customer_of_node(key: SecretKey, uplink: &Uplink, home: &Home) -> Customer {
    let customer = Customer::of_daemon(key, uplink.clone(), home);
    let (home, own_uplink) = (home.clone(), uplink.clone());
    let ask = move |request| ask_once(home.clone(), own_uplink.clone(), request, |_| Ok(()));
    with_wallet(customer, uplink.network(), ask)
}

/// Has a customer's sales use the wallet's notes, and wait for its history to be confirmed. `ask` reaches its owner.
pub(crate) fn with_wallet<F>(
    customer: Customer,
    network: &Network,
    ask: impl Fn(Request) -> F + Send + Sync + 'static,
) -> Customer
where
    F: Future<Output = anyhow::Result<Reply>> + Send + 'static,
{
    let ask = Arc::new(ask);
    let release = ask.clone();
    let customer = customer.with_notes(move |amount| {
        let released = release(Request::Release(amount));
        async move { drop(released.await) }
    });
    if !predates_names(network) {
        return customer;
    }
    customer.with_history(move || {
        let checked = ask(Request::CheckHistory);
        async move {
            checked.await.map(drop).map_err(|error| match Cause::of(&error) {
                Cause::Conflict => SwapError::MayRepeat(format!("{error:#}")),
                _ => SwapError::Unchecked(format!("{error:#}")),
            })
        }
    })
}
