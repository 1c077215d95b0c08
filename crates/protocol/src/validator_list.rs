//! Who the validators are, in a form that a node can check with nothing but the genesis.

use crate::{Endpoint, Epoch, Statement, ValidatorId};

message! {
    /// The committee. It is certified in every epoch and term, and whenever it changes.
    #[derive(Default)]
    pub struct ValidatorList {
        /// A list from a later epoch replaces it.
        pub epoch: Epoch,
        /// The last block before this term. A validator whose log ends below it is behind.
        pub height: u64,
        /// In order of id.
        pub members: Vec<ValidatorId>,
        /// Of the members who have put an address in the ledger. Founders need not.
        pub endpoints: Vec<Endpoint>,
    }
}

impl Statement for ValidatorList {
    const DOMAIN: &'static str = "tollgate/validator-list/3";
}
