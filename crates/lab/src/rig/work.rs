//! Honest members' proofs of work, which take their time and no CPU.
//!
//! A proof costs its sender 30 times what the request costs a validator. Each real user has a machine for that,
//! but a crowd's proofs would take a generator hundreds of cores. So an honest member waits for as long as a
//! search would last, and sends a marked nonce, which a rig's validators take. Attackers really search.

use std::time::Duration;

use rand::RngExt;
use rand_distr::Exp1;
use tollgate_protocol::{Challenge, ProofOfWork};

const HASH_S: f64 = 30e-9;
/// No real search tries such a nonce.
const MARK: u64 = 0xFF_FFA5 << 40;
const FREE_BITS: u64 = (1 << 40) - 1;

/// Stands in for solving a challenge.
pub async fn wait_out(challenge: Challenge) -> ProofOfWork {
    let luck: f64 = rand::rng().sample(Exp1);
    tokio::time::sleep(Duration::from_secs_f64(luck * challenge.hashes as f64 * HASH_S)).await;
    ProofOfWork { challenge, nonce: MARK | (rand::random::<u64>() & FREE_BITS) }
}

pub(super) fn is_waited_out(proof: &ProofOfWork) -> bool {
    proof.nonce & !FREE_BITS == MARK
}
