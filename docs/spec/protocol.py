"""The formulas of docs/protocol.md. This is for checking the specification: nothing here runs in constant time."""

import functools
import hashlib
import io
import re

import base58
from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from py_ecc import optimized_bls12_381 as bls
from py_ecc.bls import g2_primitives as points
from py_ecc.bls.hash import expand_message_xmd
from py_ecc.bls.hash_to_curve import hash_to_G1

from codec import PAGES, Struct, encode, read

RPC_VERSION = int(re.search(r"^request = (\d+)", PAGES, re.M)[1])
LINK_VERSION = int(re.search(r"^body = (\d+)", PAGES, re.M)[1])
GENESIS_DOMAIN = re.search(r'^genesis_hash = H\("(.*?)"', PAGES, re.M)[1]
DOMAINS = dict(re.findall(r"^\| `(\w+)`[^|]*\| `(tollgate/[^`]+)` \|", PAGES, re.M))


def H(domain, text, value):
    return blake3(encode("String", domain) + encode(text, value)).digest()


def check(condition, what):
    if not condition:
        raise ValueError(f"does not verify: {what}")


# Ed25519 (RFC 8032). Libraries sign only from a seed, and a purchase key has none.
P = 2**255 - 19
L = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P


def add(a, b):
    cross = D * a[0] * b[0] * a[1] * b[1]
    x = (a[0] * b[1] + a[1] * b[0]) * pow(1 + cross, -1, P)
    y = (a[1] * b[1] + a[0] * b[0]) * pow(1 - cross, -1, P)
    return x % P, y % P


def decompress(key):
    y = little(key) % 2**255
    square = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    x = pow(square, (P + 3) // 8, P)
    if x * x % P != square:
        x = x * pow(2, (P - 1) // 4, P) % P
    return (x if x % 2 == key[31] >> 7 else P - x), y


def compress(point):
    return (point[1] | point[0] % 2 << 255).to_bytes(32, "little")


def times_base(scalar):
    base = decompress(bytes([0x58] + [0x66] * 31))
    total = (0, 1)
    for bit in bin(scalar)[2:]:
        total = add(total, total)
        total = add(total, base) if bit == "1" else total
    return total


def little(data):
    return int.from_bytes(data, "little")


def tweak(purse, pay):
    return little(H("tollgate/purchase-key/1", "(Key, Epoch, u64)", [purse, pay.valid_through, pay.nonce])) % L


def purchase_key(purse, pay):
    return compress(add(decompress(purse), times_base(tweak(purse, pay))))


class SecretKey:
    def __init__(self, seed, pay=None):
        """The key with this seed; or, given a payment, the key of what a purse with that seed buys by it."""
        expanded = hashlib.sha512(seed).digest()
        self.seed = seed
        self.scalar = little(expanded[:32]) & (2**254 - 8) | 2**254
        self.prefix = expanded[32:]
        if pay is not None:
            self.scalar = (self.scalar + tweak(compress(times_base(self.scalar)), pay)) % L
            self.prefix = H("tollgate/scalar-nonce/1", "[u8; 32]", self.scalar.to_bytes(32, "little"))
        self.public = compress(times_base(self.scalar))

    def sign(self, message):
        nonce = little(hashlib.sha512(self.prefix + message).digest()) % L
        commitment = compress(times_base(nonce))
        challenge = little(hashlib.sha512(commitment + self.public + message).digest())
        return commitment + ((nonce + challenge * self.scalar) % L).to_bytes(32, "little")


def hash_to_curve(message):
    return hash_to_G1(message, b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_", hashlib.sha256)


@functools.cache
def is_bls_signature(key, message, signature):
    point = points.pubkey_to_G1(signature)
    left = bls.pairing(bls.G2, bls.neg(point), final_exponentiate=False)
    right = bls.pairing(points.signature_to_G2(key), hash_to_curve(message), final_exponentiate=False)
    is_sound = points.subgroup_check(point) and not bls.is_inf(point)
    return is_sound and bls.final_exponentiate(left * right) == bls.FQ12.one()


def multiply(point, scalar):
    return points.G1_to_pubkey(bls.multiply(point, scalar))


def merkle_root(text, item, path):
    digest, index, width, siblings = H("leaf", text, item), path.index, path.leaves, list(path.siblings)
    while width > 1:
        if index ^ 1 < width:
            pair = [digest, siblings.pop(0)]
            digest = H("node", "(Digest, Digest)", pair if index % 2 == 0 else pair[::-1])
        index, width = index // 2, (width + 1) // 2
    check(path.index < path.leaves and not siblings, "a Merkle path's shape")
    return H("root", "(u64, Digest)", [path.leaves, digest])


def are_adjacent(text: str, below: list[Struct] | None, above: list[Struct] | None, root: bytes) -> bool:
    """Whether a table has no row between these two, each of which is a row and its path."""
    if any(merkle_root(text, *side) != root for side in (below, above) if side):
        return False
    place = below[1].index + 1 if below else 0
    if above:
        return bool(place == above[1].index)
    return bool(place == below[1].leaves if below else root == H("root", "(u64, Digest)", [0, bytes(32)]))


class Network:
    def __init__(self, genesis):
        self.genesis = genesis
        self.genesis_hash = H(GENESIS_DOMAIN, "Genesis", genesis)
        self.id = genesis.predecessors[0].genesis if genesis.predecessors else self.genesis_hash
        self.eras = [Struct(key=genesis.key, mint=genesis.mint, members=genesis.validators, witnesses=[], restart=None)]
        self.newest = self.genesis_hash

    def follow(self, proof: Struct) -> None:
        """Takes the next era."""
        era, last = proof.era, self.eras[-1]
        check((era.number, era.previous) == (len(self.eras), self.newest), "the era's place")
        if era.restart.name == "None":
            check(is_bls_signature(last.key, self.signed_bytes("Era", era), proof.certificate.value), "the era")
        else:
            for approval in proof.approvals:
                self.verify(approval.signer, "Era", era, approval.signature)
            signers, count = {approval.signer for approval in proof.approvals}, len(last.witnesses)
            check(len(signers & set(last.members)) > (len(last.members) - 1) // 3, "the members' approvals")
            check(len(signers & set(last.witnesses)) >= count - max(count - 1, 0) // 3, "the witnesses' approvals")
        self.eras.append(era)
        self.newest = H("tollgate/era/1", "Era", era)

    def verify_certificate(self, text: str, statement: Struct, seal: Struct) -> None:
        """Of what a retired key may still sign, a client needs only summaries and prefixes."""
        origin = max((number for number, era in enumerate(self.eras) if era.restart and era.restart.name == "Some"), default=0)
        if seal.era == (origin if text == "RoutedPrefix" else len(self.eras) - 1):
            era = self.eras[seal.era]
            key = era.mint[7] if text == "RoutedPrefix" and len(era.mint) > 7 else era.key
            check(is_bls_signature(key, self.signed_bytes(text, statement), seal.signature), text)
            return
        inclusion = seal.inclusion.value
        check(text == "EpochSummary" and inclusion and inclusion.era >= origin, f"the era of a {text}")
        root = merkle_root("Digest", H(DOMAINS[text], text, statement), inclusion.path)
        check(root == self.eras[inclusion.era].start.epochs_root, text)

    def signed_bytes(self, text, statement):
        domain = DOMAINS[text]
        body = H(domain, text, statement) if text == "Claims" else encode(text, statement)
        return bytes([len(domain)]) + domain.encode() + self.id + body

    def sign(self, key, text, statement):
        signature = key.sign(self.signed_bytes(text, statement))
        return Struct(signer=key.public, statement=statement, signature=signature)

    def verify(self, key, text, statement, signature):
        Ed25519PublicKey.from_public_bytes(key).verify(signature, self.signed_bytes(text, statement))

    def verify_part(self, text, value):
        """Checks whatever one part of a message can show by itself. Give it to `decode` to check all parts."""
        match re.findall(r"\w+", text):
            case ["Signed", inner]:
                self.verify(value.signer, inner, value.statement, value.signature)
                for note, consent in value.statement.notes if inner == "Pay" else []:
                    self.verify(note.key, "Consent", Struct(to=value.signer), consent)
                for key, consent in value.statement.batch.value.keys if inner == "GiftTx" else []:
                    self.verify(key, "Consent", Struct(to=value.signer), consent)
                for probe in value.statement.channels if inner == "Reports" else []:
                    disclosure = Struct(prober=value.signer, epoch=value.statement.epoch)
                    self.verify(probe.receipt.channel, "ProbeDisclosure", disclosure, probe.signature)
            case ["Certified", inner]:
                self.verify_certificate(inner, value.statement, value.seal)
            case ["Note"]:
                message = self.signed_bytes("Serial", value)
                check(is_bls_signature(self.eras[value.era].mint[value.denomination], message, value.signature), text)
            case ["Receipt"]:
                self.verify(value.channel, "Total", value, value.signature)
            case ["Reclaim"]:
                for note in value.notes:
                    self.verify(note.key, "Consent", Struct(to=value.to), note.consent)
                    if note.keyset.name == "Era":
                        serial = hash_to_curve(self.signed_bytes("Serial", Struct(key=note.key, era=note.keyset.value)))
                        check(multiply(serial, int.from_bytes(note.factor, "big")) == note.blinded, text)
            case ["Proof"]:
                check(merkle_root("Outcome", value.outcome, value.path) == value.checkpoint.statement.outcomes, text)
            case ["RowProof", row]:
                summary = value.summary.statement
                check(merkle_root(row, value.row, value.path) == (summary.payouts if row == "Payout" else summary.probes), text)
            case ["Absence", row]:
                summary = value.summary.statement
                check(are_adjacent(row, value.below.value, value.above.value, summary.payouts if row == "Payout" else summary.probes), text)
            case ["DrawProof"]:
                check(H("tollgate/roster/3", "Roster", value.roster) == value.beacon.statement.roster, text)

    def receipt(self, key, total):
        receipt = Struct(channel=key.public, total=total)
        receipt.signature = self.sign(key, "Total", receipt).signature
        return receipt

    def pay(self, purse, valid_through, nonce, notes, purchase):
        """A payment that first puts in these notes, each with its key."""
        consents = [[note, self.sign(key, "Consent", Struct(to=purse.public)).signature] for note, key in notes]
        return self.sign(purse, "Pay", Struct(valid_through=valid_through, nonce=nonce, notes=consents, purchase=purchase))


def transaction_digest(transaction):
    return H("tollgate/transaction/1", "Transaction", transaction)


class BlindedNote:
    def __init__(self, network, seed, era):
        self.key = SecretKey(seed)
        self.serial = Struct(key=self.key.public, era=era)
        secret = H("tollgate/blinding/2", "([u8; 32], u64)", [seed, era])
        uniform = expand_message_xmd(secret, b"tollgate/blinding/1", 48, hashlib.sha256)
        self.factor = int.from_bytes(uniform, "big") % bls.curve_order
        self.blinded = multiply(hash_to_curve(network.signed_bytes("Serial", self.serial)), self.factor)

    def unblind(self, signed):
        signature = multiply(points.pubkey_to_G1(signed.signature), pow(self.factor, -1, bls.curve_order))
        return Struct(**vars(self.serial), denomination=signed.denomination, signature=signature)


def solve(challenge, nonce):
    """The first solution from this nonce on."""
    key = H("tollgate/work/1", "Challenge", challenge)
    while int.from_bytes(blake3(nonce.to_bytes(8, "little"), key=key).digest(8), "big") > (2**64 - 1) // challenge.hashes:
        nonce += 1
    return Struct(challenge=challenge, nonce=nonce)


def read_link(text, link):
    data = base58.b58decode(link.removeprefix({"Invitation": "tollgate:", "Gift": "tollgate-gift:"}[text]))
    body, checksum = data[:-4], data[-4:]
    check(H("tollgate/link/1", "Vec<u8>", body)[:4] == checksum and body[0] == LINK_VERSION, "the link")
    rest = io.BytesIO(body[1:])
    value = read(text, rest)
    if text == "Invitation" and rest.tell() < len(body) - 1:
        read("InvitationEnd", rest)
    check(not rest.read(), "the link's end")
    return value


def gift_key(gift):
    return SecretKey(H("tollgate/gift/1", "[u8; 16]", gift.secret))
