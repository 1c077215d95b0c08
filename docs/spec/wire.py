"""The layers of docs/wire.md beneath the session: the handshake and padding."""

import hashlib
import hmac
import io
import ipaddress
import os
import socket

from blake3 import blake3
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric.mlkem import MLKEM768PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM, ChaCha20Poly1305
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

from codec import encode, read
from protocol import H, check, little

CHANGE_CIPHER_SPEC = bytes.fromhex("140303000101")
SUITES = {
    b"\x13\x01": (hashes.SHA256(), AESGCM, 16),
    b"\x13\x02": (hashes.SHA384(), AESGCM, 32),
    b"\x13\x03": (hashes.SHA256(), ChaCha20Poly1305, 32),
}


def counted(data, size=2):
    return len(data).to_bytes(size, "big") + data


def big(data):
    return int.from_bytes(data, "big")


def hello_proof(bridge_secret, record):
    unproved = record[:44] + bytes(32) + record[76:]
    return H("tollgate/hello/1", "([u8; 16], Vec<u8>)", [bridge_secret, unproved])


def join_ticket(binding):
    return H("tollgate/join/1", "Binding", binding)


def control_frame(message):
    return encode("Vec<u8>", encode("FromClient", message))


class Stream:
    """A byte stream. Subclasses give `write`, and `receive`, which waits for some more bytes."""

    buffer = b""

    def read(self, size):
        while len(self.buffer) < size:
            self.buffer += self.receive()
        data, self.buffer = self.buffer[:size], self.buffer[size:]
        return data


class Tcp(Stream):
    def __init__(self, contact):
        ip, port = contact.address
        self.socket = socket.create_connection((str(ipaddress.ip_address(ip.value)), port), timeout=30)
        self.write = self.socket.sendall

    def receive(self):
        data = self.socket.recv(1 << 16)
        if not data:
            raise ConnectionError("the relay hung up")
        return data


def read_record(stream):
    header = stream.read(5)
    return header + stream.read(big(header[3:]))


def client_hello(random, session_id, extensions):
    listed = b"".join(bytes.fromhex(kind) + counted(body) for kind, body in extensions)
    body = b"\3\3" + random + counted(session_id, 1) + counted(bytes.fromhex("130113021303")) + b"\1\0" + counted(listed)
    return b"\x16\3\1" + counted(b"\1" + counted(body, 3))


def unwrap_flight(stream, key):
    payloads = [read_record(stream)[5:]]
    keystream = blake3(key=key).digest(1 << 16)
    prefix = bytes(a ^ b for a, b in zip(payloads[0][:12], keystream))
    check(prefix[:8] == bytes(8), "the relay's knowledge of the bridge secret")
    while sum(map(len, payloads)) < little(prefix[8:]):
        payloads.append(read_record(stream)[5:])
    joined = b"".join(payloads)
    masked, tag = joined[:-16], joined[-16:]
    sizes = [len(payload) for payload in payloads]
    check(H("tollgate/flight-tag/1", "(Digest, Vec<u16>, Vec<u8>)", [key, sizes, masked])[:16] == tag, "the flight's tag")
    return read("Flight", io.BytesIO(bytes(a ^ b for a, b in zip(masked, keystream))[12:]))


class Tls(Stream):
    """Just enough of TLS 1.3 (RFC 8446). Its outer hello is a valid one, and imitates no browser."""

    def __init__(self, stream, contact):
        self.stream = stream
        random, kem, curve = os.urandom(32), MLKEM768PrivateKey.generate(), X25519PrivateKey.generate()
        point = curve.public_key().public_bytes_raw()
        shares = b"\x11\xec" + counted(kem.public_key().public_bytes_raw() + point) + b"\0\x1d" + counted(point)
        fixed = [("0005", "0100000000"), ("002b", "020304"), ("000b", "0100"), ("000a", "000411ec001d"), ("000d", "00020807"), ("0017", "")]
        extensions = [(kind, bytes.fromhex(body)) for kind, body in fixed] + [("0033", counted(shares)), ("002d", b"\1\1")]
        proof = hello_proof(contact.bridge_secret, client_hello(random, bytes(32), extensions[::-1]))
        outer = client_hello(random, proof, extensions[::-1])
        stream.write(outer)

        answer = read_record(stream)
        check(read_record(stream) == CHANGE_CIPHER_SPEC, "the relay's answer")
        key = H("tollgate/flight/1", "([u8; 16], Vec<u8>, Vec<u8>)", [contact.bridge_secret, outer, answer])
        flight = unwrap_flight(stream, key)
        version = bytes.fromhex("002b00020304")
        key_share = answer[81:].removeprefix(version).removesuffix(version)
        inner_answer = answer[:44] + random + answer[76:81] + key_share + version
        self.transcript = client_hello(random, random, extensions)[5:] + inner_answer[5:]

        self.hash, self.cipher, self.key_bytes = SUITES[answer[76:78]]
        share = key_share[8:]
        shared = curve.exchange(X25519PublicKey.from_public_bytes(share[-32:]))
        if key_share[4:6] == b"\x11\xec":
            shared = kem.decapsulate(share[:-32]) + shared
        self.finish_handshake(shared, io.BytesIO(flight.records), contact.pin, flight.padding)

    def finish_handshake(self, shared, records, pin, padding):
        zeros = bytes(self.hash.digest_size)
        secret = self.mac(self.derive(self.mac(zeros, zeros), "derived", b""), shared)
        ours, theirs = (self.derive(secret, f"{side} hs traffic", self.transcript) for side in "cs")
        self.use_keys(ours, theirs)
        messages = b""
        while records.tell() < len(records.getvalue()):
            record = read_record(records)
            messages += b"" if record == CHANGE_CIPHER_SPEC else self.decrypt(record)[1]
        while messages:
            end = 4 + big(messages[1:4])
            kind, body = messages[0], messages[4:end]
            if kind == 11:
                public = x509.load_der_x509_certificate(body[7 : 7 + big(body[4:7])]).public_key()
                der = public.public_bytes(serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo)
                check(H("tollgate/pin/1", "Vec<u8>", der) == pin, "the pin")
                second = body[7 + big(body[4:7]) + 2 :]
                check(read("Padding", io.BytesIO(second[3:])) == padding, "the padding scheme in the chain")
            elif kind == 15:
                public.verify(body[4:], b" " * 64 + b"TLS 1.3, server CertificateVerify\0" + self.digest(self.transcript))
                expected = self.finished(theirs, self.transcript + messages[:end])
            self.transcript, messages = self.transcript + messages[:end], messages[end:]
        check(kind == 20 and body == expected, "the relay's Finished")
        self.stream.write(CHANGE_CIPHER_SPEC + self.encrypt(22, b"\x14" + counted(self.finished(ours, self.transcript), 3)))

        master = self.mac(self.derive(secret, "derived", b""), zeros)
        self.use_keys(*(self.derive(master, f"{side} ap traffic", self.transcript) for side in "cs"))
        exporter = self.derive(self.derive(master, "exp master", self.transcript), "EXPORTER-Channel-Binding", b"")
        self.binding = self.expand(exporter, "exporter", self.digest(b""), 32)

    def digest(self, data):
        return hashlib.new(self.hash.name, data).digest()

    def mac(self, key, data):
        return hmac.digest(key, data, self.hash.name)

    def expand(self, secret, label, context, size):
        info = size.to_bytes(2, "big") + counted(b"tls13 " + label.encode(), 1) + counted(context, 1)
        return HKDFExpand(self.hash, size, info).derive(secret)

    def derive(self, secret, label, messages):
        return self.expand(secret, label, self.digest(messages), self.hash.digest_size)

    def finished(self, secret, transcript):
        return self.mac(self.expand(secret, "finished", b"", self.hash.digest_size), self.digest(transcript))

    def use_keys(self, ours, theirs):
        def each_record(secret):
            cipher = self.cipher(self.expand(secret, "key", b"", self.key_bytes))
            iv = big(self.expand(secret, "iv", b"", 12))
            return ((cipher, (iv ^ number).to_bytes(12, "big")) for number in range(2**62))

        self.sending, self.receiving = each_record(ours), each_record(theirs)

    def encrypt(self, kind, data):
        cipher, nonce = next(self.sending)
        header = b"\x17\3\3" + (len(data) + 17).to_bytes(2, "big")
        return header + cipher.encrypt(nonce, data + bytes([kind]), header)

    def decrypt(self, record):
        cipher, nonce = next(self.receiving)
        plain = cipher.decrypt(nonce, record[5:], record[:5]).rstrip(b"\0")
        return plain[-1], plain[:-1]

    def write(self, data):
        for start in range(0, len(data), 1 << 14):
            self.stream.write(self.encrypt(23, data[start : start + (1 << 14)]))

    def receive(self):
        kind, data = self.decrypt(read_record(self.stream))
        if kind != 23:
            raise ConnectionError("the relay ended TLS")
        return data


class Padded(Stream):
    def __init__(self, stream):
        self.stream = stream

    def write(self, data):
        padding = bytes(os.urandom(1)[0])
        self.stream.write(len(data).to_bytes(3, "big") + counted(padding) + data)

    def receive(self):
        header = self.stream.read(5)
        self.stream.read(big(header[3:]))
        return self.stream.read(big(header[:3]))
