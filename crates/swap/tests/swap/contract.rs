//! The contract's own rules, on a real EVM.

use serde_json::json;
use tollgate_platform::clock;
use tollgate_protocol::{ChainAddress, LockHash, LockId, Preimage};
use tollgate_swap::chain::{Call, ChainKey, Condition, Terms};
use tollgate_testkit::evm::{self, Evm};

use crate::rig::{HOUR_MS, key};

const PREIMAGE: Preimage = Preimage([7; 32]);
const OTHER: Preimage = Preimage([8; 32]);
const SELLER: ChainAddress = ChainAddress([0x33; 20]);
const BUYER: ChainAddress = ChainAddress([0x44; 20]);

fn start(condition: Condition) -> (Evm, Terms) {
    let evm = Evm::start();
    assert!(runs(&evm, Call::Deploy));
    let terms = Terms {
        lock: LockId([1; 32]),
        chain: 31337,
        token: evm.token,
        tokens: 1000,
        seller: SELLER,
        buyer: BUYER,
        deadline_s: clock::now().plus_ms(HOUR_MS).0 / 1000,
        condition,
    };
    (evm, terms)
}

fn runs(evm: &Evm, call: Call) -> bool {
    let (to, data) = call.encode();
    evm.send(to, &hex::encode(data))
}

#[test]
fn by_solc_the_committed_bytecode_comes_from_its_source() {
    evm::assert_compiles_to_its_bytecode("crates/swap/contract/Swaps.sol", "Swaps");
    evm::assert_compiles_to_its_bytecode("crates/swap/contract/Swaps.sol", "Vault");
    evm::assert_compiles_to_its_bytecode("crates/testkit/src/evm/Token.sol", "Token");
}

#[test]
fn on_anvil_a_vault_is_filled_once_and_claimed_once_and_only_with_its_preimage() {
    let (evm, terms) = start(Condition::Hash(PREIMAGE.hash()));
    let claim = Call::Claim(terms, PREIMAGE, None);
    evm.pay(terms.vault(), 400);
    assert!(runs(&evm, Call::Approve(evm.token)));
    let calls = [
        (claim, false),
        (Call::Fund(terms), true),
        (Call::Fund(terms), false),
        (Call::Refund(terms), false),
        (Call::Claim(terms, OTHER, None), false),
        (Call::Claim(Terms { seller: Evm::WALLET, ..terms }, PREIMAGE, None), false),
        (claim, true),
        (Call::Fund(terms), false),
    ];
    for (call, is_allowed) in calls {
        assert_eq!(runs(&evm, call), is_allowed, "{call:?}");
    }
    evm.pay(terms.vault(), 2000);
    assert!(!runs(&evm, claim));
    let theft =
        evm::call("pay(address,address,uint256)", evm.token, 0xbad) + &format!("{:064x}", 1);
    assert!(!evm.send(terms.vault(), &theft));
    assert!(runs(&evm, Call::Refund(terms)));
    assert_eq!(
        [SELLER, BUYER, Evm::WALLET].map(|owner| evm.tokens(owner)),
        [1000, 2000, Evm::FUNDS - 3000]
    );
}

#[test]
fn on_anvil_a_buyers_vault_is_claimed_only_with_her_consent_to_that_hash_and_those_terms() {
    let [buyer, stranger] = ["buyer", "stranger"].map(|name| ChainKey::of(&key(name)));
    let (evm, terms) = start(Condition::Signer(buyer.address()));
    evm.pay(terms.vault(), 1000);
    let consent = terms.consent(&buyer, PREIMAGE.hash());
    let elsewhere = Terms { lock: LockId([2; 32]), ..terms }.consent(&buyer, PREIMAGE.hash());
    let zero = Preimage([0; 32]);
    for (preimage, consent) in [
        (PREIMAGE, None),
        (OTHER, Some(consent)),
        (PREIMAGE, Some(elsewhere)),
        (PREIMAGE, Some(terms.consent(&stranger, PREIMAGE.hash()))),
        (zero, Some(terms.consent(&buyer, zero.hash()))),
    ] {
        assert!(!runs(&evm, Call::Claim(terms, preimage, consent)));
    }
    assert!(runs(&evm, Call::Claim(terms, PREIMAGE, Some(consent))));

    // A seller might pass her own address off as a hash, and then consent to a preimage that opens no lock.
    let mut hash = LockHash([0; 32]);
    hash.0[12..].copy_from_slice(&stranger.address().0);
    let terms = Terms { condition: Condition::Hash(hash), ..terms };
    evm.pay(terms.vault(), 1000);
    assert!(!runs(&evm, Call::Claim(terms, OTHER, Some(terms.consent(&stranger, OTHER.hash())))));
}

#[test]
fn on_anvil_after_the_deadline_nothing_is_claimed_and_all_that_was_sent_by_mistake_goes_back() {
    let (mut evm, terms) = start(Condition::Hash(PREIMAGE.hash()));
    let other_chains = Terms { chain: 1, ..terms };
    evm.pay(terms.vault(), 1000);
    evm.pay(other_chains.vault(), 1000);
    assert!(!runs(&evm, Call::Claim(other_chains, PREIMAGE, None)));
    evm.skip(HOUR_MS + 5000);
    assert!(!runs(&evm, Call::Claim(terms, PREIMAGE, None)));
    assert!(runs(&evm, Call::Refund(terms)) && runs(&evm, Call::Refund(other_chains)));
    assert_eq!(evm.tokens(BUYER), 2000);

    evm.token = evm.deploy_token();
    evm.mint(terms.vault(), 5);
    evm.give_gas(terms.vault());
    for token in [evm.token, ChainAddress::default()] {
        let (to, mut data) = Call::Refund(terms).encode();
        *data.last_chunk_mut().unwrap() = token.0;
        assert!(evm.send(to, &hex::encode(data)));
    }
    assert_eq!(evm.tokens(BUYER), 5);
    assert_eq!(
        evm.rpc("eth_getBalance", json!([BUYER, "latest"])),
        format!("{:#x}", 10u128.pow(19))
    );
}
