"""`balance` runs beside a `fund` that waits for the ledger. It must call that interrupted only once it has been killed."""

from lib import *
from lib import signal_child


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 0) as c:
        c.stall(True)
        for name, flags in ("plain", ()), ("named", ("--request-id", "first")):
            wallet = c.wallet(name)
            fund = wallet.spawn("fund", 10, "USDC", *flags)
            while b"waiting for" not in (line := fund.stderr.readline()):
                if not line:
                    raise Broken("`fund` ended without waiting")
            signal_child(fund, signal.SIGSTOP)
            beside = wallet("balance")
            is_accused = beside["unfinished"] or "interrupted" in beside.err
            check(not is_accused, f"a {name} `fund` is called interrupted while it runs")
            fund.kill()
            fund.wait()
            check(wallet("balance")["unfinished"], f"a {name} `fund` that was killed is not listed")
        return "only what had stopped was called interrupted"


main(scenario)
