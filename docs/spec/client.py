#!/usr/bin/env python3
"""A second client, written from the specification in order to test it. It is not for use.

    client.py INVITATION http://HOST:PORT/PATH

It takes two channels' worth of the invitation's gift. It fetches the URL through one relay, and moves to a new
connection on the way. Then it buys a pass, and fetches the URL again over two hops. The change is abandoned.
"""

import hmac
import io
import os
import sys
from urllib.parse import urlsplit

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

from codec import Struct, Variant, decode, encode, read
from protocol import RPC_VERSION, BlindedNote, Network, SecretKey, check, gift_key, little, read_link, solve, transaction_digest
from session import Link
from wire import Stream, Tcp, control_frame

PAY_EVERY = 256 << 10


class MeteredStream(Stream):
    def __init__(self, session, target):
        self.session, self.stream = session, session.link.open(Variant("Connect", target))

    def write(self, data):
        self.session.uploaded += len(data)
        self.stream.write(data)

    def receive(self):
        data = self.stream.receive()
        self.session.handle_taken(self.stream.number, len(data))
        return data

    def read_to_end(self):
        return b"".join(iter(self.receive, b""))


class Session:
    def __init__(self, stream, contact):
        self.link = Link(stream, contact, self.handle_control)
        self.messages, self.answers, self.taken = b"", [], {}
        self.uploaded = self.forwarded = self.counted = self.signed = 0
        self.control = self.link.open(Variant("Session"))

    def handle_control(self):
        self.messages += self.control.take()
        while len(data := self.messages) >= (end := 4 + little(data[:4])):
            self.messages = data[end:]
            self.handle_message(decode("FromRelay", data[4:end], self.network.verify_part))

    def handle_message(self, message):
        match message:
            case Variant("Forwarded", total):
                check(self.forwarded <= total <= self.uploaded, "the relay's count of the upload")
                self.counted, self.forwarded = self.counted + total - self.forwarded, total
                self.pay()
            case Variant("Attached" | "Pong"):
                self.answers.append(message)
            case Variant("Ended" | "Revoke"):
                raise ConnectionError(f"the relay said {message}")

    def ask(self, message):
        self.control.write(control_frame(message))
        while not self.answers:
            self.link.handle_packet()
        return self.answers.pop(0)

    def attach(self, network, key, proof):
        self.network, self.key = network, key
        signature = network.sign(key, "Binding", self.link.binding).signature
        attach = Struct(channel=key.public, proof=proof, signature=signature, receipt=Variant("None"))
        answer = self.ask(Variant("Attach", attach))
        check(answer == Variant("Attached", Variant("Ok", Variant("AsOffered"))), answer)

    def handle_taken(self, stream_id, size):
        self.counted += size
        self.taken[stream_id] = self.taken.get(stream_id, 0) + size
        if self.counted >= self.signed + PAY_EVERY or size == 0:
            self.pay()

    def pay(self):
        if self.counted > self.signed:
            payment = Struct(receipts=[self.network.receipt(self.key, self.counted)], taken=list(self.taken.items()))
            self.signed, self.taken = self.counted, {}
            self.control.write(control_frame(Variant("Payment", payment)))

    def release(self):
        for _ in range(2):
            self.pay()
            self.ask(Variant("Ping"))
        self.control.write(control_frame(Variant("Release", self.key.public)))
        self.ask(Variant("Ping"))


def extract(salt, secret):
    return hmac.digest(salt, secret, "sha256")


def expand(secret, info, size):
    return hmac.digest(secret, info + b"\1", "sha256")[:size]


def seal(config, plaintext):
    """An Encapsulated Request (RFC 9458, over RFC 9180's base mode), and the function that opens its response."""

    def derive(suite, salt, label, secret):
        return extract(salt, b"HPKE-v1" + suite + label + secret)

    def stretch(suite, secret, label, info, size):
        return expand(secret, size.to_bytes(2, "big") + b"HPKE-v1" + suite + label + info, size)

    algorithms = bytes.fromhex("002000010003")
    kem, hpke = b"KEM" + algorithms[:2], b"HPKE" + algorithms
    header, theirs = config[:1] + algorithms, config[3:35]
    ephemeral = X25519PrivateKey.generate()
    ours = ephemeral.public_key().public_bytes_raw()
    shared = derive(kem, b"", b"eae_prk", ephemeral.exchange(X25519PublicKey.from_public_bytes(theirs)))
    secret = derive(hpke, stretch(kem, shared, b"shared_secret", ours + theirs, 32), b"secret", b"")
    context = b"\0" + derive(hpke, b"", b"psk_id_hash", b"") + derive(hpke, b"", b"info_hash", b"message/bhttp request\0" + header)
    key, nonce, exporter = (stretch(hpke, secret, label, context, size) for label, size in [(b"key", 32), (b"base_nonce", 12), (b"exp", 32)])

    def open_response(response):
        secret = extract(ours + response[:32], stretch(hpke, exporter, b"sec", b"message/bhttp response", 32))
        return ChaCha20Poly1305(expand(secret, b"key", 32)).decrypt(expand(secret, b"nonce", 12), response[32:], b"")

    return header + ours + ChaCha20Poly1305(key).encrypt(nonce, plaintext, b""), open_response


class Ledger:
    """The validators, by way of one relay."""

    def __init__(self, session, genesis_hash):
        self.session = session
        self.network = Network(decode("(u8, Reply)", self.post(Variant("Network")))[1].value.value.genesis)
        check(self.network.genesis_hash == genesis_hash, "the genesis")
        while eras := self.response(self.post(Variant("Eras", len(self.network.eras) - 1)), "Eras"):
            for proof in eras:
                self.network.follow(proof)
        self.gateway = self.response(self.post(Variant("GatewayKey")), "GatewayKey").statement

    def post(self, request):
        stream = self.session.link.open(Variant("Ledger"))
        stream.write(encode("(u8, Request)", [RPC_VERSION, request]))
        stream.finish()
        return stream.read_to_end()

    def response(self, reply, kind):
        _, reply = decode("(u8, Reply)", reply, self.network.verify_part)
        check(reply.name == "Ok" and reply.value.name == kind, reply)
        return reply.value.value

    def ask(self, request, kind, work=b""):
        plaintext = encode("Vec<u8>", encode("(u8, Request)", [RPC_VERSION, request]) + work)
        ciphertext, open_response = seal(self.gateway.config, plaintext + bytes(-len(plaintext) % 2048))
        sealed = self.post(Variant("Sealed", Struct(era=self.gateway.era, key=getattr(self.gateway, "from"), skip=0, setter=Variant("None"), ciphertext=ciphertext)))
        reply = read("Vec<u8>", io.BytesIO(open_response(self.response(sealed, "Sealed"))))
        match decode("(u8, Reply)", reply)[1]:
            case Variant("Err", Variant("WorkRequired", challenge)) if not work:
                return self.ask(request, kind, encode("ProofOfWork", solve(challenge, little(os.urandom(7)))))
        return self.response(reply, kind)

    def submit(self, transaction, kind):
        proof = self.ask(Variant("Submit", transaction), "Proof")
        check(proof.outcome.transaction == transaction_digest(transaction), "the proof's transaction")
        check(proof.outcome.result.name == kind, proof.outcome.result)
        return proof

    def query(self, kind, keys):
        return self.submit(Variant("Query", Struct(nonce=little(os.urandom(16)), query=Variant(kind, keys))), kind)

    def withdraw(self, gift, denomination):
        """Takes a gift into a new account and buys a note, in one request. Returns the note and its key."""
        account, era = SecretKey(os.urandom(32)), len(self.network.eras) - 1
        self.epoch = self.ask(Variant("Tip"), "Tip").statement.epoch
        blinded = BlindedNote(self.network, os.urandom(32), era)
        consent = self.network.sign(gift, "Consent", Struct(to=account.public)).signature
        notes = [Struct(denomination=denomination, blinded=blinded.blinded)]
        withdrawal = Struct(era=era, notes=notes, memo=Variant("None"), gift=Variant("Some", [gift.public, consent]))
        tx = Struct(nonce=0, valid_through=self.epoch + 6, action=Variant("Withdraw", withdrawal))
        _, signatures = self.ask(Variant("Withdraw", Variant("Account", self.network.sign(account, "AccountTx", tx))), "Withdrawn")
        note = blinded.unblind(signatures[0])
        self.network.verify_part("Note", note)
        return note, blinded.key

    def buy(self, purse, notes, purchase):
        """The key of a channel or a pass, and its proof."""
        pay = self.network.pay(purse, self.epoch + 6, little(os.urandom(8)), notes, purchase)
        return SecretKey(purse.seed, pay.statement), self.submit(Variant("Pay", pay), "Pass" if purchase.name == "Pass" else "Channels")


def request(session, url):
    stream = MeteredStream(session, Variant("Host", Struct(host=url.hostname, port=url.port)))
    stream.write(f"GET {url.path} HTTP/1.1\r\nHost: {url.netloc}\r\nConnection: close\r\n\r\n".encode())
    return stream


def main(link, url):
    invitation, url = read_link("Invitation", link), urlsplit(url)
    contact = next(relay.contact for relay in invitation.relays if relay.exit and relay.contact.via.name == "None")
    first = Session(Tcp(contact), contact)
    ledger = Ledger(first, invitation.network)
    network = ledger.network
    note = ledger.withdraw(gift_key(invitation.gift.value), 6)
    purse = SecretKey(os.urandom(32))

    first.attach(network, *ledger.buy(purse, [note], Variant("Channel", Struct(relay=contact.relay, deposit=63 << 20))))
    stream = request(first, url)
    start = stream.receive()
    first.link.move(Tcp(contact))
    response = start + stream.read_to_end()
    print(f"One hop, moved on the way: {len(response)} bytes, and {first.signed} signed for.")

    key, proof = ledger.buy(purse, [], Variant("Pass"))
    listings = ledger.ask(Variant("Discover", network.sign(key, "Discover", Struct(**{"pass": proof}))), "Listings")
    descriptors = [listing.descriptor.statement for listing in listings]
    contact = next(each.contact for each in descriptors if each.exit.name == "Some" and each.contact.relay != contact.relay)
    print(f"A pass showed {len(listings)} relays.")

    second = Session(MeteredStream(first, Variant("Relay", contact)), contact)
    second.attach(network, *ledger.buy(purse, [], Variant("Channel", Struct(relay=contact.relay, deposit=63 << 20))))
    again = request(second, url).read_to_end()
    check(len(again) == len(response), "the second response's length")
    second.release()
    first.release()
    print(f"Two hops: {len(again)} bytes, and {second.signed} signed for at the exit.")

    for session in (first, second):
        while not (state := ledger.query("Channels", [session.key.public]).outcome.result.value[0].value).closed:
            first.ask(Variant("Ping"))
        check(state.saved == session.signed, "the total that the ledger saved")
        print(f"The ledger has closed channel {state.terms.id.hex()[:12]}, with {state.saved} bytes saved.")


if __name__ == "__main__":
    main(*sys.argv[1:])
