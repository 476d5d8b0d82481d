"""A `cluster.toml` that was saved as UTF-16 must be read, or its encoding named with a fitting remedy."""

from fleet import *


def scenario():
    with fleet(sequencer=1) as c:
        (folder := c.scratch / "trader").mkdir()
        (folder / "cluster.toml").write_bytes(
            (c.dir / "cluster.toml").read_text().encode("utf-8-sig" if CONTROL else "utf-16")
        )
        result = veil("ledger", "status", "--cluster", folder, must=False)
        check("no cluster in" not in result.message, result.message)
        return "it was read"


main(scenario)
