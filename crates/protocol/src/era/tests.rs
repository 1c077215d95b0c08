use super::*;
use crate::merkle::Tree;
use crate::testing::Authority;
use crate::{
    BadCertificate, ByteCount, Certified, ChannelState, ChannelTerms, Checkpoint, EpochSummary,
    Network, Outcome, RelayId, Supply, TxResult, Version, codec,
};

fn key(number: u8) -> SecretKey {
    SecretKey::from_seed([number; 32])
}

fn newcomer() -> Network {
    Authority::default().network().clone()
}

fn summary(epoch: u64, payouts: Digest) -> EpochSummary {
    EpochSummary {
        epoch: Epoch(epoch),
        start_ms: Timestamp(0),
        end_ms: Timestamp(1),
        previous: Digest::ZERO,
        payouts,
        probes: Digest::ZERO,
        supply: Supply::default(),
        version: Version::SECOND,
    }
}

fn checkpoint(height: u64, time: u64, epoch: u64) -> Checkpoint {
    Checkpoint {
        height,
        time: Timestamp(time),
        epoch: Epoch(epoch),
        epoch_ends: Timestamp(time + 1),
        settled: None,
        outcomes: Digest::ZERO,
        version: Version::SECOND,
        upgrade_at: None,
    }
}

/// After block 255, with epochs 0 and 1 settled and epoch 2 drawn.
fn end() -> (Boundary, Tree) {
    let tree = Boundary::epochs_tree(&[0, 1].map(|epoch| summary(epoch, Digest::ZERO).root()));
    let boundary = Boundary {
        height: 255,
        time: Timestamp(1000),
        epoch: Epoch(2),
        unsettled: Epoch(2),
        epochs_root: tree.root(),
        draw: Some(Beacon { epoch: Epoch(2), roster: Digest::ZERO }),
    };
    (boundary, tree)
}

/// A network whose era 1 has members 1 to 4 and witnesses 5 to 8, and its restart with these approvals.
fn restart(approvers: &[u8]) -> (Authority, EraProof) {
    let validators = Authority::default();
    let mut era = validators.next_era(end().0).era;
    era.members = (1..=4).map(|member| key(member).id()).collect();
    era.witnesses = Vec::from_iter((5..=8).map(|it| key(it).id())).try_into().unwrap();
    let certificate = Some(validators.certify(era.clone()).signature());
    validators.network().follow(&[EraProof { era, certificate, approvals: Vec::new() }]);
    let restart = Some(Restart { handover: Digest::ZERO, lost: None });
    let era = Era { restart, ..validators.next_era(end().0).era };
    let approve = |&signer: &u8| era.approve(validators.network().id(), &key(signer));
    let approvals = approvers.iter().map(approve).collect();
    // The old key has no say in a restart.
    let certificate = Some(validators.certify(era.clone()).signature());
    (validators, EraProof { era, certificate, approvals })
}

#[test]
fn a_node_follows_only_eras_that_the_one_before_certified() {
    let validators = Authority::default();
    let founders = validators.begin_era(Boundary::ORIGIN);
    validators.begin_era(Boundary::ORIGIN);
    let [first, second] = <[_; 2]>::try_from(validators.network().saved_eras().proofs).unwrap();
    let node = newcomer();
    let tip = validators.certify(checkpoint(1, 0, 0));
    assert_eq!(tip.verify(&node), Err(BadCertificate::UnknownEra));

    let by_founders = Some(founders.certify(second.era.clone()).signature());
    let altered = Era { members: Vec::new(), ..first.era.clone() };
    node.follow(&[second.clone(), EraProof { era: altered, ..first.clone() }]);
    assert_eq!(node.era(), EraNumber::GENESIS);
    node.follow(&[first.clone(), EraProof { certificate: by_founders, ..second.clone() }]);
    assert_eq!(node.era(), EraNumber(1));
    node.follow(&[second, first]);
    assert!(tip.verify(&node).is_ok());
}

#[test]
fn a_node_that_is_offered_two_successors_takes_neither_until_it_is_told_which() {
    let validators = Authority::default();
    let forged = validators.next_era(Boundary::ORIGIN);
    validators.begin_era(end().0);
    validators.begin_era(end().0);
    let real = validators.network().saved_eras().proofs;
    let node = newcomer();
    node.follow(&[&real[..], std::slice::from_ref(&forged)].concat());
    assert_eq!((node.era(), node.rivals().unwrap().era), (EraNumber::GENESIS, EraNumber(1)));

    // Not even after a start, when only one of them is offered.
    let restarted = newcomer();
    restarted.restore(&node.saved_eras());
    restarted.follow(std::slice::from_ref(&forged));
    assert_eq!((restarted.era(), restarted.rivals()), (EraNumber::GENESIS, node.rivals()));

    restarted.prefer(real[1].era.digest());
    restarted.follow(&real);
    assert_eq!((restarted.era(), restarted.rivals()), (EraNumber(2), None));
    restarted.follow(&[forged]);
    assert_eq!(restarted.saved_eras(), validators.network().saved_eras());
}

#[test]
fn a_preferred_era_is_not_taken_without_its_proof() {
    let unproven = EraProof { certificate: None, ..Authority::default().next_era(end().0) };
    let node = newcomer();
    node.prefer(unproven.era.digest());
    node.follow(&[unproven]);
    assert_eq!(node.era(), EraNumber::GENESIS);
}

#[test]
fn a_restart_takes_over_a_third_of_the_members_and_a_quorum_of_the_witnesses() {
    let is_followed = |approvers: &[u8]| {
        let (validators, restart) = restart(approvers);
        let network = validators.network();
        network.follow(&[restart]);
        network.succeeds(network.genesis_hash())
    };
    assert!(is_followed(&[1, 2, 5, 6, 7]));
    assert!(!is_followed(&[1, 1, 9, 5, 6, 7, 8]));
    assert!(!is_followed(&[1, 2, 3, 4, 5, 6, 6, 9]));
}

#[test]
fn validators_gather_the_witnesses_approvals_of_the_restart_in_their_file() {
    let (old, unapproved) = restart(&[1, 2]);
    let eras = [old.network().saved_eras().proofs, vec![unapproved]].concat();
    let validator = Network::with_eras(old.network().genesis().clone(), &eras).unwrap();
    for witness in 5..=7 {
        old.network().restore(&validator.saved_eras());
        assert_eq!(old.network().era(), EraNumber(1));
        validator.follow(&[restart(&[witness, 9]).1]);
    }
    old.network().restore(&validator.saved_eras());
    assert_eq!(old.network().log(), validator.log());
    assert_eq!(validator.eras_after(EraNumber(1))[0].approvals.len(), 5);
}

#[test]
fn a_retired_key_vouches_only_for_the_epochs_and_draws_that_the_next_era_took_over() {
    let validators = Authority::default();
    let (boundary, tree) = end();
    let retired = validators.begin_era(boundary);
    let network = validators.network();
    let shown = |summary| retired.certify(summary).included_in(EraNumber(1), tree.path(1).unwrap());
    assert!(shown(summary(1, Digest::ZERO)).verify(network).is_ok());
    assert_eq!(shown(summary(1, Digest([1; 32]))).verify(network), Err(BadCertificate::Retired));
    assert!(retired.certify(summary(1, Digest::ZERO)).verify(network).is_err());
    assert!(retired.certify(checkpoint(1, 0, 0)).verify(network).is_err());

    let draws = |(epoch, roster)| {
        let beacon = Beacon { epoch: Epoch(epoch), roster: Digest([roster; 32]) };
        retired.certify(beacon).verify(network).is_ok()
    };
    assert_eq!([(1, 0), (2, 0), (2, 1), (3, 0)].map(draws), [true, true, false, false]);
}

#[test]
fn a_retired_key_proves_no_channel_that_outlasts_its_time_and_none_after_a_restart() {
    let (validators, restart) = restart(&[1, 2, 5, 6, 7]);
    let founders = Authority::default();
    let last_expiry = founders.network().params().expiry(Epoch(2));
    let is_taken = |expires, block| {
        let terms = ChannelTerms {
            id: key(1).id(),
            relay: RelayId([0; 32]),
            deposit: ByteCount(1),
            expires,
        };
        let state = ChannelState { terms, saved: ByteCount::ZERO, closed: false };
        let outcome =
            Outcome { transaction: Digest::ZERO, result: TxResult::Channels(vec![Some(state)]) };
        founders.prove(outcome, block).verify_credential(validators.network()).is_ok()
    };
    assert!(is_taken(last_expiry, checkpoint(255, 1000, 2)));
    assert!(!is_taken(last_expiry.next(), checkpoint(255, 1000, 2)));
    for later in [checkpoint(256, 1000, 2), checkpoint(255, 1001, 2), checkpoint(255, 1000, 3)] {
        assert!(!is_taken(last_expiry, later));
    }
    validators.network().follow(&[restart]);
    assert!(!is_taken(last_expiry, checkpoint(255, 1000, 2)));
}

#[test]
fn a_certificate_has_one_encoding_and_in_era_0_that_of_format_1() {
    let signature = Authority::default().certify(checkpoint(1, 0, 0)).signature();
    let decode = |bytes: &[u8]| codec::decode::<Certified<Checkpoint>>(bytes, bytes.len());
    for (era, signature) in [(0, signature), (7, signature), (0, ThresholdSignature([0x7e; 48]))] {
        let certified = Certified::in_era(EraNumber(era), checkpoint(1, 0, 0), signature);
        assert_eq!(decode(&codec::encode(&certified)), Ok(certified));
    }
    let format_1 = codec::encode(&(checkpoint(1, 0, 0), signature));
    assert_eq!(decode(&format_1), Ok(Certified::new(checkpoint(1, 0, 0), signature)));
    assert!(
        decode(&codec::encode(&(checkpoint(1, 0, 0), 0x7e_u8, 0_u64, 0_u8, signature))).is_err()
    );
}

/// Open: journal/bugs/bug-j84-to-j86-old-keys.md.
#[test]
#[should_panic(expected = "later committees hold the founders' key")]
fn the_key_that_a_network_of_format_1_hands_on_is_not_its_founders() {
    let validators = Authority::default();
    validators.begin_era(end().0);
    let network = validators.network();
    assert_eq!(network.genesis().mint.len(), crate::Denomination::COUNT, "format 1 had no more");
    let tag = validators.certify(crate::IpPrefix::of([192, 0, 2, 1].into()).routed());
    assert!(tag.verify(network).is_ok());
    // Whoever can make this tag has the key that certified era 1.
    let founders = Authority::default().certify(*tag.unverified());
    assert!(founders.verify(network).is_err(), "later committees hold the founders' key");
}
