"""The packets, frames and streams of docs/wire.md, on one ordered lane at a time."""

import io
from collections.abc import Callable
from typing import Any

from codec import Struct, Variant, decode, encode
from protocol import check
from wire import Padded, Stream, Tls, counted, join_ticket

ACK, LIMIT, DATA, DATAGRAM, HEAD, END, RESET, TAKEN, STOP = range(9)
PADDING = 0xFF
CONTROL = 0
FIRST_LIMIT = 256 << 10
BUFFER = 32 << 20


def varint(number: int) -> bytes:
    prefix = next(prefix for prefix in range(4) if number < 1 << (8 << prefix) - 2)
    return (prefix << (8 << prefix) - 2 | number).to_bytes(1 << prefix, "big")


def read_varint(source: io.BytesIO) -> int:
    first = source.read(1)[0]
    return int.from_bytes(bytes([first & 0x3F]) + source.read((1 << (first >> 6)) - 1), "big")


def frame(kind: int, *numbers: int, payload: bytes | None = None) -> bytes:
    tail = b"" if payload is None else varint(len(payload)) + payload
    return bytes([kind]) + b"".join(map(varint, numbers)) + tail


class LinkStream(Stream):
    def __init__(self, link: "Link", number: int, request: Variant) -> None:
        self.link, self.number = link, number
        self.answer: Any = None
        self.pieces: dict[int, bytes] = {}
        self.written = self.taken = 0
        self.size: int | None = None
        link.streams[number] = self
        link.send(frame(HEAD, number, payload=encode("StreamRequest", request)))

    def write(self, data: bytes) -> None:
        if self.number != CONTROL:
            self.link.written += len(data)
            while self.link.written > self.link.limit:
                self.link.handle_packet()
        self.link.send(frame(DATA, self.number, self.written, payload=data))
        self.written += len(data)

    def finish(self) -> None:
        self.link.send(frame(END, self.number, self.written, 0))

    def take(self) -> bytes:
        """The bytes that are next in order, if any have come. A repeated piece may overlap them."""
        data = b""
        for offset in sorted(self.pieces):
            if offset <= self.taken + len(data):
                data += self.pieces.pop(offset)[self.taken + len(data) - offset :]
        self.taken += len(data)
        if data:
            self.link.handle_taken(self, len(data))
        return data

    def receive(self) -> bytes:
        """More bytes, or none at the stream's end."""
        while not (data := self.take()) and self.taken != self.size:
            self.link.handle_packet()
        check(self.answer is None or self.answer.name == "Ok", f"the answer {self.answer}")
        if not data:
            self.link.send(frame(TAKEN, self.number, self.taken, 1))
        return data

    def read_to_end(self) -> bytes:
        return b"".join(iter(self.receive, b""))


class Link:
    """One end of a session. `on_packet` is called after each packet."""

    def __init__(self, stream: Stream, contact: Struct, on_packet: Callable[[], None]) -> None:
        self.contact, self.on_packet = contact, on_packet
        self.streams: dict[int, LinkStream] = {}
        self.unacknowledged: dict[int, bytes] = {}
        self.written, self.limit, self.released, self.serial, self.lane_number = 0, FIRST_LIMIT, 0, 0, 0
        tls = Tls(stream, contact)
        self.binding = tls.binding
        self.join(tls)
        self.send_limit()

    def join(self, tls: Tls) -> None:
        self.lane, self.sent, self.received = Padded(tls), 0, 0
        join = Struct(ticket=join_ticket(self.binding), lane=self.lane_number, retires=self.lane_number, role=0)
        self.lane.write(encode("Join", join))
        repeats, self.unacknowledged = self.unacknowledged, {}
        for frames in repeats.values():
            self.send(frames)

    def move(self, stream: Stream) -> None:
        """Goes on over a new connection, and sends again what the old one had not delivered."""
        self.lane_number += 1
        self.join(Tls(stream, self.contact))

    def open(self, request: Variant) -> LinkStream:
        return LinkStream(self, len(self.streams), request)

    def send(self, frames: bytes) -> None:
        if frames[0] != ACK:
            self.unacknowledged[self.sent] = frames
        self.lane.write(b"\0" + counted(b"\0" + frames, 3))
        self.sent += 1

    def send_limit(self) -> None:
        self.serial += 1
        self.send(frame(LIMIT, self.serial, self.released + BUFFER, BUFFER))

    def handle_taken(self, stream: LinkStream, size: int) -> None:
        self.send(frame(TAKEN, stream.number, stream.taken, 0))
        if stream.number != CONTROL:
            self.released += size
            if self.released > self.serial * BUFFER // 4:
                self.send_limit()

    def handle_packet(self) -> None:
        header = self.lane.read(4)
        check(header[0] == 0, f"a record of kind {header[0]}")
        packet = io.BytesIO(self.lane.read(int.from_bytes(header[1:], "big")))
        self.received += 1
        flags = packet.read(1)[0]
        check(not flags & ~0b110_0011, "the flags on an ordered lane")
        if flags & 2:
            packet.read(4)  # The relay's clock, which only a sender with a window needs.
        wants_ack = bool(flags & 1)
        while (kind := packet.read(1)) and kind[0] != PADDING:
            self.handle_frame(kind[0], packet)
            wants_ack |= kind[0] != ACK
        if wants_ack:
            self.send(frame(ACK, 0, self.received, 1, 0, self.received))
        self.on_packet()

    def handle_frame(self, kind: int, packet: io.BytesIO) -> None:
        def numbers(count: int) -> list[int]:
            return [read_varint(packet) for _ in range(count)]

        if kind == ACK:
            _, end, count = numbers(3)
            numbers(2 * count)
            self.unacknowledged = {number: frames for number, frames in self.unacknowledged.items() if number >= end}
            return
        if kind == LIMIT:
            self.limit = max(self.limit, numbers(3)[1])
            return
        stream = self.streams[read_varint(packet)]
        if kind == DATA:
            offset, size = numbers(2)
            stream.pieces[offset] = max(packet.read(size), stream.pieces.get(offset, b""), key=len)
        elif kind == HEAD:
            stream.answer = decode("StreamAnswer", packet.read(read_varint(packet)))
        elif kind == END:
            stream.size, code = numbers(2)
            check(code == 0, "the destination's connection")
        elif kind == RESET:
            numbers(2)
            stream.size = stream.taken
        else:
            check(kind in (TAKEN, STOP), f"a frame of kind {kind}")
            numbers(2 if kind == TAKEN else 1)
