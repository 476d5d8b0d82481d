"""`veil audit --file` must call a cut export invalid, with status 65, wherever the cut is."""

from lib import *


def scenario():
    with cluster("1s", "--exchanges", 0) as c:
        whole, cut = c.scratch / "whole", c.scratch / "cut"
        c.blocks(6)
        c.ledger("export", "--out", whole)
        data = whole.read_bytes()
        genesis_end = 13 + int.from_bytes(data[9:13], "little")
        cut.write_bytes(data[: len(data) - 50 if "control" in sys.argv else genesis_end // 2])
        audit = veil("audit", "--file", cut, must=False)
        check(
            audit.code == 65 and audit.json.get("valid") is False,
            f"an export that is cut in its genesis gave status {audit.code} and no report: {audit.message}",
        )
        return "the cut export is invalid"


main(scenario)
