"""The ledger starts on a backup by mistake, and a new gateway and a new builder meet it. It then gets its latest data back.

Trading must go on, although the blocks that those two saw are gone. In the control they keep their data.
"""

from fleet import *


def scenario():
    with fleet(sequencer=1, builder=1, exchange=1) as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        c.quiet(alice)
        c.back_up("ledger-0")
        c.trading()
        # Empty blocks would be the same in both histories.
        c.operator("set-fee", "0.0004")
        final = lambda: c.ledger("status")["final_height"]
        height = final()
        until(lambda: final() > height + 8, "final blocks", 120, 1)

        c.stop("ledger-0", "gateway-0", "builder-0")
        data, latest = c.home("ledger-0") / "data", c.scratch / "latest"
        subprocess.run(["cp", "-a", data, latest], check=True)
        c.restore("ledger-0")
        if not CONTROL:
            c.wipe("gateway-0", "builder-0")
        c.start("ledger-0", "gateway-0", "builder-0")
        until(lambda: "lost final blocks" in (c.status().get("refusing") or ""), "warning")
        height = final()
        until(lambda: final() > height + 3, "blocks of the wrong ledger", 120, 1)

        c.stop("ledger-0")
        c.wipe("ledger-0")
        latest.rename(data)
        c.start("ledger-0")
        c.ready("ledger-0")
        time.sleep(3)
        for name in "gateway-0", "builder-0":
            is_ready = within(20, lambda name=name: c.http(name, "/ready")[0] == 200, 0.5)
            check(is_ready, f"{name} says: {c.http(name, '/ready')[1]}")
        if not problems:
            c.trading()
            alice("sell", 1, "ETH/USDC", "--price", 2000)
        return "the new nodes took the right ledger"


main(scenario)
