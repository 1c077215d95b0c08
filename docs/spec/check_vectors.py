#!/usr/bin/env python3
"""Checks that the specification's types and formulas give the test vectors. It uses none of Tollgate's code."""

import json
import re
from pathlib import Path

from mnemonic import Mnemonic

import wire
from codec import DEFINITIONS, Struct, Variant, decode, encode, shape
from protocol import RPC_VERSION, BlindedNote, H, Network, SecretKey, gift_key, purchase_key, read_link, solve, transaction_digest

# What is only ever signed, hashed or wrapped, and so is part of no vector.
UNSENT = {"Total", "Consent", "Serial", "ProbeDisclosure", "Binding", "Lane", "Outline", "Refund", "Slot", "Chain", "TlsKey", "Flight", "Acceptance"}


def expect(name, ours, theirs):
    assert ours == theirs, f"{name}: the specification gives {ours!r}, and the vector is {theirs!r}"


def with_keys(row, probers):
    """The measurement that a piece's numbered row stands for."""
    named = {
        "committee": [probers[number] for number in row.committee],
        "reports": [Struct(prober=probers[number], bps=bps, status=status, pull_bps=pull) for number, bps, status, pull in row.reports],
        "tickets": [[probers[number], ticket] for number, ticket in row.tickets],
    }
    return Struct(**vars(row.rest) | named)


def names(value):
    """The names of a value's fields and variants, in the order of its encoding."""
    if isinstance(value, Variant):
        return ([] if value.name in ("V4", "V6") else [value.name]) + names(value.value)
    if isinstance(value, Struct) and list(vars(value)) == ["path", "probers", "rows"]:
        return names(Struct(path=value.path, rows=[with_keys(row, value.probers) for row in value.rows]))
    if isinstance(value, Struct):
        return [name for field, part in vars(value).items() for name in [field, *names(part)]]
    return [name for part in value for name in names(part)] if isinstance(value, list) else []


def check_encodings(network, vectors):
    """Each must decode, verify, encode to the same bytes, and have the code's names in the code's order."""
    seen = set()

    def visit(text, value):
        network.verify_part(text, value)
        seen.add(text.split("<")[0])
        seen.add((text, value.name) if isinstance(value, Variant) else None)

    for vector in vectors:
        text, data = vector["type"], bytes.fromhex(vector["hex"])
        value = decode(text, data, visit)
        expect(text, encode(text, value), data)
        words = iter(re.findall(r"\w+", vector["value"]))
        for name in names(value):
            assert name in words, f"{text}: `{name}` is not where the specification has it, in {vector['value']}"
        seen.add(text)

    for name, (kind, parameters, _) in DEFINITIONS.items():
        if name not in UNSENT | {"Reply", "Gift", "Inclusion"}:
            assert name in seen, f"no vector has a {name}"
            for variant, _ in shape(name)[1] if kind == "enum" and not parameters else []:
                assert (name, variant) in seen, f"no vector has {name}::{variant}"


def check_formulas(network, vector):
    def raw(name):
        return bytes.fromhex(vector[name])

    def same(name, ours):
        expect(name, ours.hex(), vector[name])

    same("genesis_hash", network.genesis_hash)
    same("wallet_seed", bytes(Mnemonic("english").to_entropy(vector["wallet_phrase"])))
    alphabet = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
    bits = "".join(f"{alphabet.index(letter):05b}" for letter in vector["wallet_account"].removeprefix("tollgate1"))
    expect("wallet_account", SecretKey(raw("wallet_seed")).public, int(bits[:256], 2).to_bytes(32, "big"))

    # From the seed to a receipt.
    first = BlindedNote(network, raw("note_seed"), vector["note_era"])
    same("note_request", encode("NoteRequest", Struct(denomination=6, blinded=first.blinded)))
    theirs = decode("Transaction", raw("opening")).value.statement
    note = first.unblind(decode("BlindSignature", raw("note_blind_signature")))
    purse = SecretKey(raw("purse_seed"))
    ours = network.pay(purse, theirs.valid_through, theirs.nonce, [(note, first.key)], theirs.purchase)
    opening = Variant("Pay", ours)
    same("opening", encode("Transaction", opening))
    same("opening_digest", transaction_digest(opening))
    same("channel_id", purchase_key(purse.public, theirs))
    total = decode("Receipt", raw("channel_receipt")).total
    same("channel_receipt", encode("Receipt", network.receipt(SecretKey(purse.seed, theirs), total)))

    same("prefix_tag", H("tollgate/tag/2", "G1", decode("Certified<RoutedPrefix>", raw("prefix")).seal.signature)[:16])
    later = Network(network.genesis)
    later.follow(decode("EraProof", raw("first_era")))
    same("inherited_summary", encode("Certified<EpochSummary>", decode("Certified<EpochSummary>", raw("inherited_summary"), later.verify_part)))
    gift = read_link("Gift", vector["gift_link"])
    same("gift_account", gift_key(gift).public)
    invitation = read_link("Invitation", vector["invitation_link"])
    expect("invitation_link", (invitation.network, invitation.gift), (network.genesis_hash, Variant("Some", gift)))

    name = "rpc_tip_request_with_least_nonce"
    work = solve(decode("(u8, Request, ProofOfWork)", raw(name))[2].challenge, 0)
    same(name, encode("(u8, Request, ProofOfWork)", [RPC_VERSION, Variant("Tip"), work]))
    same("rpc_busy_reply", encode("(u8, Reply)", [RPC_VERSION, Variant("Err", Variant("Busy"))]))

    expect("hello", wire.hello_proof(raw("hello_bridge_secret"), raw("hello")), raw("hello")[44:76])
    same("binding_join_ticket", wire.join_ticket(raw("binding")))
    same("frame_ping", wire.control_frame(Variant("Ping")))
    same("frame_datagram_hello", wire.counted(b"hello"))


def main():
    vectors = json.loads((Path(__file__).parent / "vectors.json").read_text())
    derived, encodings = vectors["derived"], vectors["encodings"]
    network = Network(decode("Genesis", bytes.fromhex(derived["genesis"])))
    check_formulas(network, derived)
    check_encodings(network, encodings)
    attach = next(decode("FromClient", bytes.fromhex(each["hex"])).value for each in encodings if each["value"].startswith("Attach("))
    network.verify(attach.channel, "Binding", bytes.fromhex(derived["binding"]), attach.signature)
    print(f"The specification's {len(DEFINITIONS)} types and its formulas give all {len(encodings)} encodings and {len(derived)} values.")


if __name__ == "__main__":
    main()
