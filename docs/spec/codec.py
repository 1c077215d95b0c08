"""Borsh, with the types read from the specification's own `rust` blocks. So a wrong page fails the checks.

A struct is a `Struct`, an enum's value a `Variant`, a tuple or a vector a list, and a run of u8 is `bytes`.
"""

import io
import re
from pathlib import Path
from types import SimpleNamespace as Struct
from typing import Any, NamedTuple

SEAL_TAG = 0x7E
VERSION_TAG = b"\xff" * 4
POLICY_TAG = b"\xfe\xff\xff\xff"
PAGES = "".join((Path(__file__).parent.parent / page).read_text() for page in ["protocol.md", "wire.md"])


class Variant(NamedTuple):
    name: str
    value: Any = None  # a Struct for named fields, a list for several unnamed ones


def split(text):
    """The parts of a list between its outermost commas."""
    parts, depth = [""], 0
    for letter in text:
        depth += (letter in "<([{") - (letter in ">)]}")
        if letter == "," and depth == 0:
            parts.append("")
        else:
            parts[-1] += letter
    return [part.strip() for part in parts if part.strip()]


def read_definitions():
    """Each type's name, with its kind, its parameters and its body."""
    source = re.sub(r"//.*", "", "".join(re.findall(r"```rust\n(.*?)```", PAGES, re.S)))
    definitions = {}
    for item in re.split(r"^(?=struct |enum |type )", source, flags=re.M)[1:]:
        kind, name, parameters, body = re.match(r"(\w+) (\w+)(?:<(.*?)>)? =? ?(.*)", " ".join(item.split())).groups()
        definitions[name] = (kind, split(parameters or ""), body.rstrip(";"))
    return definitions


DEFINITIONS = read_definitions()


def read_variant(text):
    name, body = re.fullmatch(r"(\w+) ?(.*)", text).groups()
    is_single = body.startswith("(") and len(split(body[1:-1])) == 1
    return name, body[1:-1] if is_single else body


def shape(text):
    """A type's kind and parts, after following aliases and filling in parameters."""
    if text.startswith("("):
        return "tuple", split(text[1:-1])
    if text.startswith("{"):
        return "struct", [field.split(": ", 1) for field in split(text[1:-1])]
    if match := re.fullmatch(r"\[(.*); (\d+)\]", text):
        return "array", (match[1], int(match[2]))
    if re.fullmatch(r"u\d+", text):
        return "integer", int(text[1:]) // 8
    if text in ("", "bool", "String", "SiteName", "FirstVersion"):
        return text, None
    name, arguments = re.fullmatch(r"(\w+)(?:<(.*)>)?", text).groups()
    if name == "Vec":
        return "Vec", arguments
    kind, parameters, body = DEFINITIONS[name]
    for parameter, argument in zip(parameters, split(arguments or ""), strict=True):
        body = re.sub(rf"\b{parameter}\b", argument, body)
    if kind == "enum":
        return "enum", [read_variant(variant) for variant in split(body[1:-1])]
    return shape(body)


def is_bare(seal: Struct) -> bool:
    """Whether a seal is encoded as its signature alone."""
    return bool(seal.era == 0 and seal.inclusion.name == "None" and seal.signature[0] != SEAL_TAG)


def encode(text, value):
    if text == "Seal":
        tagged = [SEAL_TAG, value.era, value.inclusion, value.signature]
        return value.signature if is_bare(value) else encode("(u8, u64, Option<Inclusion>, G1)", tagged)
    match shape(text):
        case "", _:
            return b""
        case "bool", _:
            return bytes([value])
        case "integer", size:
            return value.to_bytes(size, "little")
        case "String", _:
            return encode("Vec<u8>", value.encode())
        case "SiteName", _:
            return bytes([len(value)]) + value.encode()
        case "FirstVersion", _ if isinstance(value, list):
            return POLICY_TAG + encode("(u8, Policy)", value)
        case "FirstVersion", _:
            return b"" if value == 2 else VERSION_TAG + bytes([value])
        case "Vec", item:
            return encode("u32", len(value)) + encode(f"[{item}; {len(value)}]", value)
        case "array", (item, count):
            assert len(value) == count
            return bytes(value) if item == "u8" else b"".join(encode(item, each) for each in value)
        case "tuple", parts:
            return b"".join(encode(part, each) for part, each in zip(parts, value, strict=True))
        case "struct", fields:
            return b"".join(encode(part, getattr(value, name)) for name, part in fields)
        case "enum", variants:
            tag = [name for name, _ in variants].index(value.name)
            return bytes([tag]) + encode(variants[tag][1], value.value)


def decode(text, data, visit=lambda text, value: None):
    """Decodes exactly one value. `visit` is shown each part of it, with its type."""
    stream = io.BytesIO(data)
    value = read(text, stream, visit)
    assert not stream.read(), "trailing bytes"
    return value


def read(text, stream, visit=lambda text, value: None):
    def take(size):
        data = stream.read(size)
        assert len(data) == size, "the message is cut short"
        return data

    def part(text):
        return read(text, stream, visit)

    if text == "Seal" and (first := take(1))[0] != SEAL_TAG:
        stream = io.BytesIO(bytes(9) + first + take(47))
    match shape(text):
        case "", _:
            value = None
        case "bool", _:
            value = [False, True][part("u8")]
        case "integer", size:
            value = int.from_bytes(take(size), "little")
        case "String", _:
            value = part("Vec<u8>").decode()
        case "SiteName", _:
            value = take(part("u8")).decode()
        case "FirstVersion", _:
            if (tag := take(4)) == VERSION_TAG:
                value = part("u8")
            elif tag == POLICY_TAG:
                value = part("(u8, Policy)")
            else:
                value = 2
                stream.seek(-4, io.SEEK_CUR)
        case "Vec", item:
            value = part(f"[{item}; {part('u32')}]")
        case "array", (item, count):
            value = take(count) if item == "u8" else [part(item) for _ in range(count)]
        case "tuple", parts:
            value = [part(each) for each in parts]
        case "struct", fields:
            value = Struct(**{name: part(each) for name, each in fields})
        case "enum", variants:
            name, body = variants[part("u8")]
            value = Variant(name, part(body))
    visit(text, value)
    return value
