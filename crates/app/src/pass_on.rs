//! Sends a relay's earnings on as `wallet send` would, so that each transfer is in the key's history.

use tollgate_platform::home::Home;
use tollgate_swap::{Transfer, TransferError};
use tollgate_uplink::Uplink;
use tollgate_wallet::{Origin, RequestId};

use crate::Cause;
use crate::owner::{Request, ask_once};

/// Makes the transfer once, however often it is called for it.
pub async fn send(home: Home, uplink: Uplink, transfer: Transfer) -> Result<(), TransferError> {
    let Transfer { id, to, amount } = transfer;
    let request =
        Request::Send { request: RequestId::named(&id), to, amount, origin: Origin::Command };
    let sent = ask_once(home, uplink, request, |_| Ok(())).await;
    sent.map(drop).map_err(|error| match Cause::of(&error) {
        Cause::Unreachable => TransferError::Unconfirmed(format!("{error:#}")),
        _ => TransferError::Failed(format!("{error:#}")),
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering};
    use std::time::Duration;

    use tokio::time::sleep;
    use tollgate_platform::files;
    use tollgate_protocol::*;
    use tollgate_swap::{Customer, Destination, StandingOrder};
    use tollgate_testkit::{Chain, Fate, Pace};
    use tollgate_wallet::{Event, Outcome};

    use super::{Home, Request, send};
    use crate::owner::{Caller, LedgerAccess, Reply};

    const GB: u64 = 1_000_000_000;
    const PAYEE: AccountId = AccountId([1; 32]);

    #[tokio::test(start_paused = true)]
    async fn a_transfer_whose_answer_is_lost_is_called_unconfirmed_and_is_then_in_the_history() {
        let key = SecretKey::generate();
        let funds = vec![Allocation { account: key.id(), amount: Amount(4 * GB) }];
        let authority = testing::Authority::new(Params::for_epoch_ms(60_000), funds);
        let chain = Chain::new(authority, Pace::Manual);
        chain.run_until(|_| true);
        let is_down = Arc::new(AtomicBool::new(true));
        let uplink = chain.uplink_with({
            let (chain, is_down) = (chain.clone(), is_down.clone());
            move |request| {
                let is_paid = chain.ledger(|ledger| ledger.account(PAYEE)).balance > Amount::ZERO;
                let pays = codec::encode(request).windows(32).any(|bytes| bytes == PAYEE.0);
                let is_lost = (pays || is_paid) && is_down.load(Ordering::Relaxed);
                if is_lost { Fate::LoseAnswer } else { Fate::Answer }
            }
        });
        let bond =
            Action::Relay { stake: Amount(GB), claim: Rate::mbps(50), tag: AddressTag([0; 16]) };
        uplink.submit(uplink.sign_order(&key, bond).await.unwrap()).await.unwrap();
        let folder = tempfile::tempdir().unwrap();
        let home = Home::of(&folder.path().join("relay.key"), None);
        files::write_key(home.key(), &key).unwrap();
        let customer = Customer::of_daemon(key.clone(), uplink.clone(), &home);
        let order = StandingOrder { every: Amount(GB), to: Destination::Account(PAYEE) };
        customer.set_standing_order(Some(order)).await.unwrap();

        let outage = async {
            sleep(Duration::from_secs(120)).await;
            assert!(customer.trouble().unwrap().contains("not confirmed"));
            is_down.store(false, Ordering::Relaxed);
            sleep(Duration::from_secs(120)).await;
            assert_eq!(customer.trouble(), None);
        };
        tokio::select! {
            () = outage => {}
            never = customer.run_standing_order(|it| send(home.clone(), uplink.clone(), it)) => match never {},
        }
        let command = Caller::new(home, key, None, LedgerAccess::Given(uplink)).unwrap();
        let history = command.ask(Request::History { data: None }).await.unwrap();
        let Reply::History { movements, .. } = history else { panic!() };
        let amount = chain.ledger(|ledger| ledger.account(PAYEE)).balance;
        assert_eq!(
            Vec::from_iter(movements.iter().map(|movement| (movement.event, movement.outcome))),
            [(Event::Sent { amount, to: PAYEE }, Outcome::Done)]
        );
    }
}
