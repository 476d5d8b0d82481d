"""The encodings, hashes and streams in the notation of docs/spec/protocol.md."""

from blake3 import blake3

from poseidon2 import Elements, P


def uint(value: int, bits: int) -> bytes:
    return value.to_bytes(bits // 8, "little")


def number(data: bytes) -> int:
    return int.from_bytes(data, "little")


def byte_list(data: bytes) -> bytes:
    return uint(len(data), 32) + data


def item_list(items: list[bytes]) -> bytes:
    return uint(len(items), 32) + b"".join(items)


def packed(elements: Elements) -> bytes:
    return b"".join(uint(element, 32) for element in elements)


def tagged(domain: str, *parts: bytes) -> bytes:
    """T"""
    return byte_list(domain.encode()) + b"".join(parts)


def hashed(domain: str, *parts: bytes) -> bytes:
    """H"""
    return blake3(tagged(domain, *parts)).digest()


def stream(length: int, key: bytes, domain: str, *parts: bytes) -> bytes:
    """The first `length` bytes of K."""
    return blake3(tagged(domain, *parts), key=key).digest(length)


def elements_from(data: bytes) -> Elements:
    return [number(data[start : start + 8]) % P for start in range(0, len(data), 8)]
