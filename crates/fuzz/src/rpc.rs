//! Requests to a validator, and its replies. Whatever decodes must have had its one encoding, since
//! digests and signatures are over that.

use std::future::ready;

use tollgate_directory::{Directory, DirectorySecret};
use tollgate_protocol::rpc::{self, Reply, Request, Response, RpcError};
use tollgate_protocol::*;

use crate::ledger;
use crate::world::*;

pub fn request(bytes: &[u8]) {
    let Ok((request, trailer)) = rpc::decode_with_trailer(bytes) else { return };
    let rpc::Trailer { is_backup, proof } = trailer;
    let encoded = rpc::encode(&request);
    let encoded = if is_backup { rpc::as_backup(&encoded) } else { encoded };
    assert_eq!(proof.map(|proof| rpc::with_proof(&encoded, proof)).unwrap_or(encoded), bytes);
    _ = (proof.map(|proof| proof.is_valid()), request.max_hashes());
    assert_eq!(rpc::is_claims(bytes), matches!(request, Request::Submit(Transaction::Claims(_))));
    let directory = || {
        let mut directory = Directory::new(network().clone());
        directory.unlock(&Certified::new(DirectorySecret, ThresholdSignature([1; 48])));
        directory
    };
    match request {
        Request::Submit(transaction) => drop(Transaction::check_all(network(), vec![transaction])),
        Request::Sealed(Sealed { key: Epoch(0), .. }) => {
            let answer = AUTHORITY.gateway(Epoch(0), request, |_| ready(Err(RpcError::NotFound)));
            drop(futures::executor::block_on(answer));
        }
        Request::Mint(_, notes) => notes.iter().for_each(|note| _ = note.point()),
        Request::Announce(it) | Request::Heartbeat(it) => {
            drop(directory().announce(*it, |_| true, Timestamp(0)))
        }
        Request::Discover(it) => drop(directory().discover(&it, Timestamp(0))),
        Request::Locate(it) => drop(directory().locate(&it, |_, _, _| true)),
        _ => {}
    }
}

pub fn reply(bytes: &[u8]) {
    let Ok(reply) = rpc::decode_reply(bytes) else { return };
    assert_eq!(rpc::encode(&reply), bytes);
    match reply {
        Ok(Response::Network(file)) => drop(Network::new(file.genesis)),
        Ok(Response::Tip(tip)) => _ = tip.verify(network()),
        Ok(Response::Proof(proof) | Response::Withdrawn(proof, _)) => _ = proof.verify(network()),
        Ok(Response::Minted(signatures)) => {
            let blinded_note = BlindedNote::new(key(0), EraNumber::GENESIS);
            let notes = signatures
                .iter()
                .flatten()
                .filter_map(|signature| blinded_note.unblind(signature).ok());
            Note::verify_all(network(), &notes.collect::<Vec<_>>());
        }
        Ok(Response::Payout(row)) => _ = row.verify(network(), key(0).id()),
        Ok(Response::Measurement(row)) => _ = row.verify(network(), key(0).id()),
        Ok(Response::Payouts(summary, piece)) => drop(piece.verify(summary.unverified(), 0)),
        Ok(Response::DrawChanges(changes)) => {
            drop(changes.apply(&crate::ledger::sample().draw.expect("it draws").roster))
        }
        Ok(Response::Measurements(_, piece)) => piece.rows.iter().for_each(|row| _ = row.remedy()),
        Ok(Response::Draw(draw)) => drop(draw.verify(network())),
        Ok(Response::Listings(all)) => all.iter().for_each(|listing| _ = listing.verify(network())),
        Ok(_) => {}
        Err(error) => drop(error.to_string()),
    }
}

pub fn requests() -> Vec<Vec<u8>> {
    let epoch = Epoch(1);
    let relay = key(0).id();
    let gateway = Gateway::new(&AUTHORITY.certify(GatewaySecret { from: Epoch(0) }));
    let others = [
        Request::Tip,
        Request::Sealed(gateway.key().seal(&rpc::encode(&Request::Tip), 0).expect("it is a key").0),
        Request::Mint(
            EraNumber::GENESIS,
            vec![BlindedNote::new(key(0), EraNumber::GENESIS).blind(network().id())],
        ),
        Request::Payout(epoch, relay),
        Request::Sighting(relay),
        Request::Inquire(Box::new(Inquiry { nonce: 1, pass: None })),
        Request::ShowValidators(AUTHORITY.certify(Default::default())),
        Request::Announce(descriptor().into()),
        Request::Heartbeat(descriptor().into()),
        Request::Announce(
            signed(0, Descriptor { prefix: None, ..descriptor().unverified().clone() }).into(),
        ),
        Request::Discover(signed(1, Discover { pass: proof(TxResult::Pass(key(1).public())) })),
        Request::Locate(signed(1, Locate { epoch, relays: vec![relay] })),
    ];
    let submissions = ledger::sample().sent.into_iter().map(Request::Submit);
    let proof = ProofOfWork { challenge: Challenge { seed: 1, hashes: 2 }, nonce: 3 };
    let paid = rpc::with_proof(&rpc::encode(&Request::Tip), proof);
    submissions.chain(others).map(|request| rpc::encode(&request)).chain([paid]).collect()
}

pub fn replies() -> Vec<Vec<u8>> {
    let sample = ledger::sample();
    let settled = sample.settled.expect("it settles");
    let draw = sample.draw.expect("it draws");
    let summary = AUTHORITY.certify(settled.summary);
    let path = settled.payout_tree.path(0).expect("its relay is scored");
    let row = RowProof::new(settled.payouts[0], path, summary.clone());
    let note = BlindedNote::new(key(0), EraNumber::GENESIS).blind(network().id());
    let mint = |denomination| Some(AUTHORITY.mint(NoteRequest { denomination, blinded: note }));
    let genesis = network().genesis().clone();
    let responses = [
        Response::Network(Box::new(NetworkFile { genesis, endpoints: Vec::new() })),
        Response::Tip(AUTHORITY.certify(checkpoint())),
        Response::Proof(channel_proof(1)),
        Response::Minted(Denomination::all().take(2).map(mint).collect()),
        Response::Payout(Box::new(RowAnswer::Row(row.clone()))),
        Response::Payouts(summary.clone(), tollgate_protocol::testing::piece(&settled.payouts)),
        Response::Measurements(summary, tollgate_protocol::testing::piece(&settled.measurements)),
        Response::DrawChanges(tollgate_protocol::DrawChanges::between(&draw.roster, &draw).into()),
        Response::Draw(draw),
        Response::Sighting(signed(1, crate::punch::sighting()), Timestamp(1)),
        Response::Listings(vec![Listing { descriptor: descriptor(), payout: Some(row) }]),
    ];
    let replies = responses.into_iter().map(Ok).chain([Err(RpcError::Malformed("why".into()))]);
    replies.map(|reply: Reply| rpc::encode(&reply)).collect()
}
