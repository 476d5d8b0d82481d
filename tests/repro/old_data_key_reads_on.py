"""No key may read an order from an exchange's disk. So it must have no data key, and write nothing there while orders rest, trade and end."""

from fleet import *
from patient import steadily
from taking import take


def files(home):
    """All but the ledger's list of authorities and revoked certificates."""
    paths = (path for path in home.rglob("*") if path.is_file() and path.stem != "trust")
    return {(str(path.relative_to(home)), path.read_bytes()) for path in paths}


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        home = c.home("exchange-0")
        before = files(home)
        steadily(maker, "sell", 2, "ETH/USDC", "--price", 2000)
        if take(taker) != "1":
            raise Broken("the order did not trade")
        c.settle(maker)
        c.stop("exchange-0")
        written = sorted(name for name, _ in files(home) - before)
        check(not written, f"the exchange wrote {written}")
        check(not list(home.rglob("data.key")), "the exchange has a data key")
        return "the exchange's disk has nothing to read"


main(scenario)
