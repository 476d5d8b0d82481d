"""Searches folders for the amounts that the traders swap: `python planted.py FOLDER...`.

Run it on each machine of a cluster, and give its output to `report.py --searches`.
"""

import json
import mmap
import sys
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path

from record import Event

# Base units of USDC. An amount this long cannot turn up in a file by chance.
UNITS = (73_918_264_557, 28_465_190_373, 51_736_902_841, 94_027_381_659)
AMOUNTS = [str(Decimal(units).scaleb(-6)) for units in UNITS]
SECRETS = [
    *(units.to_bytes(8, "little") for units in UNITS),
    *(units.to_bytes(8, "big") for units in UNITS),
    *(str(it).encode() for it in (*UNITS, *AMOUNTS)),
]


def search(path: Path, secrets: list[bytes] = SECRETS) -> Iterator[Event]:
    """What each file at or under the path holds of the secrets."""
    for file in [path, *path.rglob("*")]:
        try:
            if not file.is_file() or not file.stat().st_size:
                continue
            with file.open("rb") as it, mmap.mmap(it.fileno(), 0, prot=mmap.PROT_READ) as content:
                found = [secret.hex() for secret in secrets if content.find(secret) >= 0]
                yield {"file": str(file), "bytes": len(content), "found": found}
        except FileNotFoundError:
            # A running node has deleted it.
            continue


if __name__ == "__main__":
    for folder in sys.argv[1:]:
        for result in search(Path(folder)):
            print(json.dumps({"type": "searched", **result}))
