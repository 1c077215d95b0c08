"""What a censor sees at the users' end of the wire, as one line of JSON for each flow.

    {"server": "11.2.0.2", "protocol": "tcp",
     "packets": [[milliseconds, direction, payload bytes, TCP flags, the first 5 bytes in hex], ...],
     "records": [[milliseconds, direction, TLS content type, length], ...]}

The direction is 1 from the user, and -1 towards it.
"""
import json
import socket
import struct
import time

from world import USER

PROTOCOLS = {6: "tcp", 17: "udp"}
FIN, SYN, RST = 1, 2, 4
SO_RCVBUFFORCE, SO_TIMESTAMP, ALL_PROTOCOLS = 33, 29, 3


class Flow:
    def __init__(self, began):
        self.began, self.ended, self.packets, self.records = began, None, [], []
        # For each direction: the next sequence number, and the start of a record that is not whole yet.
        self.expected, self.partial = {}, {1: b"", -1: b""}

    def see(self, now, direction, protocol, segment):
        at = round((now - self.began) * 1000, 2)
        flags, payload = (segment[13], segment[(segment[12] >> 4) * 4 :]) if protocol == "tcp" else (0, segment[8:])
        self.packets.append((at, direction, len(payload), flags, payload[:5].hex()))
        sequence = int.from_bytes(segment[4:8], "big")
        if flags & (FIN | RST):
            self.ended = now
        if flags & SYN:
            self.expected[direction] = (sequence + 1) % 2**32
        elif payload and sequence == self.expected.get(direction):
            self.expected[direction] = (sequence + len(payload)) % 2**32
            stream = self.partial[direction] + payload
            while len(stream) >= 5 + (length := int.from_bytes(stream[3:5], "big")):
                self.records.append((at, direction, stream[0], length))
                stream = stream[5 + length :]
            self.partial[direction] = stream


def watch(path, stop):
    """Writes flows to a file until the event is set."""
    wire = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
    wire.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 28)
    wire.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
    wire.bind(("wire", ALL_PROTOCOLS))
    wire.settimeout(1)
    user, flows, swept = socket.inet_aton(USER), {}, 0
    with open(path, "w") as file:

        def write(is_over):
            for key in [key for key, flow in flows.items() if is_over(flow)]:
                flow, (protocol, server, _, _) = flows.pop(key), key
                seen = {"server": socket.inet_ntoa(server), "protocol": protocol, "packets": flow.packets, "records": flow.records}
                print(json.dumps(seen, separators=",:"), file=file, flush=True)

        while True:
            if time.time() > swept + 1:
                swept = time.time()
                if stop.is_set():
                    return write(lambda flow: True)
                write(lambda flow: flow.ended and flow.ended < swept - 3)
            try:
                packet, [(_, _, stamp)], _, _ = wire.recvmsg(2048, 64)
            except TimeoutError:
                continue
            if packet[0] != 0x45 or not (protocol := PROTOCOLS.get(packet[9])):
                continue
            seconds, microseconds = struct.unpack("qq", stamp)
            now = seconds + microseconds / 1e6
            source, destination, source_port, destination_port = struct.unpack("4s4sHH", packet[12:24])
            if source == user:
                direction, key = 1, (protocol, destination, source_port, destination_port)
            else:
                direction, key = -1, (protocol, source, destination_port, source_port)
            if protocol == "udp" or packet[33] & SYN:
                flows.setdefault(key, Flow(now))
            if key in flows:
                flows[key].see(now, direction, protocol, packet[20:])
