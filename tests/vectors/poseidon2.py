"""The permutation P and the compression C of docs/spec/protocol.md."""

from collections.abc import Iterator
from functools import reduce
from itertools import islice

P = 2**31 - 2**24 + 1
WIDTH, FULL_ROUNDS, PARTIAL_ROUNDS = 16, 8, 20
M4 = [[2, 3, 1, 1], [1, 2, 3, 1], [1, 1, 2, 3], [3, 1, 1, 2]]
DIAGONAL = [
    numerator * pow(2, -shift, P)
    for numerator, shift in zip(
        [-2, 1, 2, 1, 3, 4, -1, -3, -4, 1, 1, 1, -1, -1, -1, -1],
        [0, 0, 0, 1, 0, 0, 1, 0, 0, 8, 3, 24, 8, 3, 4, 24],
        strict=True,
    )
]

Elements = list[int]


def grain_bits() -> Iterator[int]:
    """The self-shrinking Grain LFSR of the Poseidon paper."""
    header = f"{1:02b}{0:04b}{31:012b}{WIDTH:012b}{FULL_ROUNDS:010b}{PARTIAL_ROUNDS:010b}"
    state = [int(bit) for bit in header] + [1] * 30

    def step() -> int:
        state.append(sum(state[tap] for tap in (0, 13, 23, 38, 51, 62)) % 2)
        del state[0]
        return state[-1]

    for _ in range(160):
        step()
    while True:
        keep, bit = step(), step()
        if keep:
            yield bit


def round_constants() -> list[Elements]:
    """Sixteen for each full round and one for each partial round, in the rounds' order."""
    bits = grain_bits()
    numbers = iter(lambda: reduce(lambda high, bit: 2 * high + bit, islice(bits, 31)), None)
    elements = (number for number in numbers if number < P)
    half = [WIDTH] * (FULL_ROUNDS // 2)
    return [list(islice(elements, count)) for count in half + [1] * PARTIAL_ROUNDS + half]


ROUND_CONSTANTS = round_constants()


def external_layer(state: Elements) -> Elements:
    mixed = [
        sum(weight * x for weight, x in zip(row, state[start : start + 4], strict=True))
        for start in range(0, WIDTH, 4)
        for row in M4
    ]
    return [(x + sum(mixed[i % 4 :: 4])) % P for i, x in enumerate(mixed)]


def internal_layer(state: Elements) -> Elements:
    return [(d * x + sum(state)) % P for d, x in zip(DIAGONAL, state, strict=True)]


def permute(state: Elements) -> Elements:
    state = external_layer(state)
    for constants in ROUND_CONSTANTS:
        cubed = [pow(state[i] + constant, 3, P) for i, constant in enumerate(constants)]
        full = len(constants) == WIDTH
        state = external_layer(cubed) if full else internal_layer(cubed + state[1:])
    return state


def add(left: Elements, right: Elements) -> Elements:
    return [(a + b) % P for a, b in zip(left, right, strict=True)]


def compress(elements: Elements) -> Elements:
    """C over the blocks of 8 that `elements` holds."""
    blocks = (elements[start : start + 8] for start in range(0, len(elements), 8))
    return reduce(lambda a, b: add(permute(a + b)[:8], a), blocks)
