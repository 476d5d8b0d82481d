"""GOLD is listed after the last backup, and its market is halted. A restore undoes the listing, and the operator then lists OIL and GOLD. OIL must not get GOLD's rules, and GOLD must stay halted, as the cluster's directory has that halt. In the control the backup has the listing."""

from ops_site import *


def scenario():
    with fleet(exchange=1) as c:
        back_up(c)
        c.operator("list-token", "GOLD", "--decimals", 2)
        if CONTROL:
            back_up(c)
        time.sleep(2)
        c.operator("market", "GOLD/USDC", "--tick", 5, "--lot", 10, "--halt")
        lose_machines(c)
        if (restored := restore(c)).code:
            raise Broken(f"the restore failed: {restored.message}")

        c.operator("list-token", "OIL", "--decimals", 0)
        c.operator("list-token", "GOLD", "--decimals", 2)
        oil = c.operator("market", "OIL/USDC")
        check(
            not oil["halted"] and oil["lot"] == "1",
            f"nobody set rules for OIL/USDC, and it has halted {oil['halted']}, "
            f"lot {oil['lot']} and tick {oil['tick']}",
        )
        alice, bob = c.funded(alice="100 GOLD 1 FEE", bob="10000 USDC 1 FEE")
        alice.attempt("sell", 10, "GOLD/USDC", "--price", 200)
        filled = bob.attempt("buy", 10, "GOLD/USDC", "--price", 200, "--ioc").json.get("filled")
        check(filled in (None, "0"), f"{filled} GOLD traded in the market that was halted")
        return "each market kept its own rules"


main(scenario)
