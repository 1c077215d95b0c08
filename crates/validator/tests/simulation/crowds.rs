//! What a crowd of newcomers must not make validators do twice.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tollgate_engine::Priority;
use tollgate_engine::simulation::Simulation;
use tollgate_engine::wire::{Interceptor, Topic, Transport};
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::{
    AccountTx, Action, BlindedNote, Denomination, Digest, Discover, Epoch, Inquiry, NoteRequest,
    Pay, Purchase, Signed, Transaction, ValidatorId, Withdrawal,
};
use tollgate_validator::wire::{Batch, Fetch, PeerMessage};

use crate::IN_CALM;
use crate::clients::Clients;
use crate::cluster::{Cluster, USER, key};

/// Notes what is sealed and who is asked for deals.
#[derive(Default)]
struct Tap {
    sealed: Mutex<Vec<Digest>>,
    asked: Mutex<Vec<ValidatorId>>,
    /// These never get a question about a deal.
    deaf: Mutex<Vec<ValidatorId>>,
}

impl Interceptor for Tap {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        let mut to = to.to_vec();
        match (topic, PeerMessage::decode(&body)) {
            (Topic::Application, Ok(PeerMessage::Batch { bytes, .. })) => {
                self.sealed.lock().extend(Batch::parse(bytes.into()).unwrap().contents());
            }
            (Topic::Application, Ok(PeerMessage::Ask(_, Fetch::Deal(_)))) => {
                self.asked.lock().extend(&to);
                to.retain(|peer| !self.deaf.lock().contains(peer));
            }
            _ => {}
        }
        wire.send(topic, &to, body);
    }
}

async fn start(simulation: &Simulation, validators: usize) -> (Cluster, Arc<Tap>) {
    let mut cluster = Cluster::new(simulation, validators);
    let tap = Arc::new(Tap::default());
    cluster.interceptor = Some(tap.clone());
    for number in 0..validators {
        cluster.add(number, false);
    }
    let well = || cluster.hosts.iter().all(|site| site.machine.is_well());
    simulation.expect("a start", IN_CALM, well).await;
    (cluster, tap)
}

fn withdrawal(cluster: &Cluster, nonce: u64) -> Transaction {
    let id = cluster.network.id();
    let era = cluster.network.era();
    let blinded = BlindedNote::new(&key(100 + nonce as usize), era).blind(id);
    let notes = vec![NoteRequest { denomination: Denomination::SMALLEST, blinded }];
    let action = Action::Withdraw(Withdrawal::new(era, notes));
    let order = AccountTx { nonce, valid_through: Epoch(AccountTx::LIFE_EPOCHS), action };
    Transaction::Account(Signed::new(id, &key(USER), order))
}

fn is_signed(response: Option<Response>) -> bool {
    matches!(response, Some(Response::Withdrawn(_, signatures)) if signatures.len() == 1)
}

#[test]
fn a_copy_of_a_withdrawal_leaves_a_slow_mint_time_to_answer_the_first_and_is_then_served() {
    Simulation::run(1, async |simulation| {
        let (cluster, tap) = start(&simulation, 4).await;
        for site in &cluster.hosts {
            site.machine.set_work_time(Priority::Background, Duration::from_millis(300));
        }
        let [first, second, ..] = &cluster.hosts[..] else { unreachable!() };
        assert!(is_signed(second.ask(Request::Withdraw(withdrawal(&cluster, 0))).await));

        let sent = withdrawal(&cluster, 1);
        let original = async {
            assert!(is_signed(first.ask(Request::Withdraw(sent.clone())).await));
            tap.sealed.lock().contains(&sent.digest())
        };
        let copy = async {
            simulation.wait(Duration::from_millis(500)).await;
            assert!(std::mem::take(&mut *tap.sealed.lock()).contains(&sent.digest()));
            second.ask(Request::Withdraw(sent.clone())).await
        };
        let (was_sealed_again, answer) = futures::join!(original, copy);
        assert!(!was_sealed_again && is_signed(answer));
    });
}

#[test]
fn a_silent_member_brings_two_more_into_a_deal_and_a_silent_third_does_not_stop_one() {
    Simulation::run(1, async |simulation| {
        let (cluster, tap) = start(&simulation, 10).await;
        let id = cluster.network.id();
        let purse = key(100);
        let (note, epoch) = Clients::new(&cluster).buy_note(&purse).await;
        let valid_through = epoch.plus(AccountTx::LIFE_EPOCHS);
        let notes = [(note, purse.clone())];
        let pay = Pay::new(id, purse.id(), valid_through, 0, &notes, Purchase::Pass);
        let (payment, owner) = pay.sign(id, &purse);
        let (asker, others) = cluster.hosts.split_first().unwrap();
        let Some(Response::Proof(pass)) = asker.ask(Request::Submit(payment)).await else {
            panic!("no pass was sold");
        };
        let pass = Signed::new(id, &owner, Discover { pass });
        let most_asked = async |deaf: usize| {
            *tap.deaf.lock() = others.iter().take(deaf).map(|site| site.status().id).collect();
            let mut most = 0;
            for _ in 0..12 {
                let inquiry = Request::Inquire(Inquiry::new(Some(pass.clone())).into());
                let Some(Response::Attested(answer)) = asker.ask(inquiry).await else {
                    panic!("no deal with {deaf} silent");
                };
                assert_eq!(answer.attestations.len(), 4);
                most = most.max(std::mem::take(&mut *tap.asked.lock()).len());
            }
            most
        };
        assert_eq!([most_asked(0).await, most_asked(1).await], [3, 5]);
        most_asked(3).await;
    });
}
