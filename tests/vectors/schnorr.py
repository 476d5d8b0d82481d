"""The curve and its signatures, as docs/spec/signatures.md defines them, by the plainest means."""

from dataclasses import dataclass

from blake3 import blake3

from encoding import byte_list, elements_from, number, packed, stream, tagged, uint
from poseidon2 import Elements, P, compress

ORDER = 0x1E4A5D47579FD9ACC910BB689B4547EC62A61F18AEEAFA34E94D1F7
SIZE = P**7


@dataclass(frozen=True)
class Septic:
    cells: tuple[int, ...]

    @staticmethod
    def of(*cells: int) -> "Septic":
        return Septic(tuple(cell % P for cell in cells) + (0,) * (7 - len(cells)))

    def __add__(self, other: "Septic") -> "Septic":
        return Septic.of(*(a + b for a, b in zip(self.cells, other.cells, strict=True)))

    def __sub__(self, other: "Septic") -> "Septic":
        return Septic.of(*(a - b for a, b in zip(self.cells, other.cells, strict=True)))

    def __mul__(self, other: "Septic") -> "Septic":
        product = [0] * 13
        for i, a in enumerate(self.cells):
            for j, b in enumerate(other.cells):
                product[i + j] += a * b
        for degree in range(12, 6, -1):
            product[degree - 6] += 3 * product[degree]
            product[degree - 7] += 5 * product[degree]
        return Septic.of(*product[:7])

    def __pow__(self, exponent: int) -> "Septic":
        result = ONE
        for bit in bin(exponent)[2:]:
            result = result * result * self if bit == "1" else result * result
        return result

    def __truediv__(self, other: "Septic") -> "Septic":
        """By solving the seven linear equations of `result * other == self`."""
        columns = [(other * Septic.of(*[0] * i, 1)).cells for i in range(7)]
        rows = [list(row) for row in zip(*columns, self.cells, strict=True)]
        for i in range(7):
            pivot = rows.pop(next(at for at in range(i, 7) if rows[at][i]))
            pivot = [cell * pow(pivot[i], -1, P) % P for cell in pivot]
            rows = [[(a - row[i] * b) % P for a, b in zip(row, pivot, strict=True)] for row in rows]
            rows.insert(i, pivot)
        return Septic.of(*(row[7] for row in rows))

    def is_square(self) -> bool:
        return self ** (SIZE // 2) == ONE

    def root(self) -> "Septic":
        """Tonelli and Shanks. 3 is not a square, and 2^24 divides `SIZE - 1` exactly."""
        odd = (SIZE - 1) >> 24
        root, error, step = self ** ((odd + 1) // 2), self**odd, Septic.of(3) ** odd
        for bit in range(22, -1, -1):
            if error ** (2**bit) != ONE:
                root, error = root * step, error * step * step
            step *= step
        assert root * root == self
        return root


ZERO, ONE = Septic.of(), Septic.of(1)
LINEAR, CONSTANT = Septic.of(45), Septic.of(0, 0, 0, 41)

Point = tuple[Septic, Septic]


def plus(first: Point | None, second: Point | None) -> Point | None:
    """`None` is the neutral point."""
    if first is None or second is None:
        return first or second
    (x, y), (other_x, other_y) = first, second
    if x == other_x and y != other_y:
        return None
    if x == other_x:
        slope = (Septic.of(3) * x * x + LINEAR) / (y + y)
    else:
        slope = (other_y - y) / (other_x - x)
    next_x = slope * slope - x - other_x
    return next_x, slope * (x - next_x) - y


def times(scalar: int, point: Point) -> Point:
    result = None
    for bit in bin(scalar % ORDER)[2:]:
        result = plus(plus(result, result), point if bit == "1" else None)
    assert result is not None
    return result


def named(name: str) -> Point:
    """Rule V2."""
    hasher = blake3(tagged("veil/point", byte_list(name.encode())))
    tries = (Septic.of(*elements_from(hasher.digest(56, seek=56 * n))) for n in range(1000))
    x = next(x for x in tries if (x * x * x + LINEAR * x + CONSTANT).is_square())
    y = (x * x * x + LINEAR * x + CONSTANT).root()
    return x, ZERO - y if y.cells[0] % 2 else y


GENERATOR = times(2**120, named("generator"))
assert plus(times(ORDER - 1, GENERATOR), GENERATOR) is None


def encoded(point: Point) -> bytes:
    return packed([*point[0].cells, *point[1].cells])


def point_hash(point: Point, mark: int) -> Elements:
    return compress([*point[0].cells, mark, *point[1].cells, 0])


def name_of(key: Point) -> bytes:
    """Rule V3."""
    return packed(point_hash(key, 2)[:5]) + b"veil/schnorr"


def message(value: bytes, digest: Elements | None = None) -> Elements:
    """Rule V4."""
    return (digest or [0] * 8) + elements_from(blake3(value).digest(64))


def weight(challenge: Elements) -> int:
    """Rule V6."""
    bits = zip(*(f"{element:031b}" for element in challenge), strict=True)
    return 2 * int("".join("".join(four) for four in bits), 2) + 1 - 2**124


def sign(secret: int, blocks: Elements) -> bytes:
    """Rules V5 and V8. It also checks the equation of rule V7."""
    key = times(secret, GENERATOR)
    nonce = number(stream(48, uint(secret, 256), "veil/nonce", packed(blocks))) % ORDER
    point = times(nonce, GENERATOR)
    challenge = compress(point_hash(point, 3) + point_hash(key, 2) + blocks)[:4]
    s = (nonce - weight(challenge) * secret) % ORDER
    assert plus(times(weight(challenge), key), times(s, GENERATOR)) == point
    return encoded(key) + b"schnorr1" + packed(challenge) + uint(s, 224)
