//! One machine that plays all the validators: a [`Chain`] behind their TLS and HTTP/2.

use std::net::IpAddr;
use std::sync::Arc;

use tollgate_ledger::Event;
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{Endpoint, Network};
use tollgate_runtime::net::TcpListener;
use tollgate_testkit::{Chain, Pace};

use crate::bugs::Bug;
use crate::check::SharedRecord;

const PORT: u16 = 7000;

pub struct Validators {
    pub chain: Arc<Chain>,
}

impl Validators {
    pub fn new(authority: Authority, record: SharedRecord, bug: Option<Bug>) -> Arc<Self> {
        let chain = Chain::new(authority, Pace::Batched);
        chain.observe(move |ledger, transactions, executed| {
            record.lock().handle_block(ledger, transactions, executed);
            for event in &mut executed.events {
                let Event::Settled(tables) = event else { continue };
                if bug == Some(Bug::LedgerCountsTwice) {
                    tables.payouts.iter_mut().for_each(|row| row.signed_bytes.0 *= 2);
                }
                record.lock().handle_settlement(tables);
            }
        });
        Arc::new(Self { chain })
    }

    pub fn network(&self) -> &Network {
        self.chain.network()
    }

    /// Where they are, given their machine's address.
    pub fn endpoint(&self, address: IpAddr) -> Endpoint {
        Chain::endpoint((address, PORT).into())
    }

    pub async fn run(self: Arc<Self>) {
        let listener = TcpListener::bind(([0; 4], PORT).into()).expect("the port is free");
        tokio::join!(self.chain.run(), self.chain.clone().serve(listener));
    }
}
