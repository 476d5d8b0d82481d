"""The fee is lowered, and an order is placed. The ledger then starts on a backup by mistake, and again on its latest data. The order must still rest (K5). The control leaves the fee alone."""

from fleet import *
from taking import buy


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        (alice,) = c.funded(alice="5000 USDC 1 FEE")
        c.back_up("ledger-0")
        c.trading()
        starts = c.operator("set-fee", "0.0008" if CONTROL else "0.0004")["from_block"]
        until(lambda: c.ledger("status")["final_height"] > starts + 3, "new fee", 120, 1)
        order = buy(alice, 1)["id"]

        c.stop("ledger-0")
        data, latest = c.home("ledger-0") / "data", c.scratch / "latest"
        subprocess.run(["cp", "-a", data, latest], check=True)
        c.restore("ledger-0")
        c.start("ledger-0")
        until(lambda: "lost final blocks" in (c.status().get("refusing") or ""), "warning")
        # The next leader has only the log to go by.
        c.stop("exchange-0")
        c.start("exchange-0")
        c.ready("exchange-0")
        time.sleep(3)
        c.stop("ledger-0")
        c.wipe("ledger-0")
        latest.rename(data)
        c.start("ledger-0")
        c.trading()
        report = alice("orders", order)
        check(report["status"] == "open", f"the order ended as {report['cause']}")
        return "the order still rests"


main(scenario)
