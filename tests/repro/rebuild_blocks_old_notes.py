"""A rebuild gives up nothing, as all is final. Afterwards a wallet must be able to place an order that needs its deposits merged, and another
to cancel an earlier order with `--hard`. In the control the sequencer restarts on its own disk."""

from fleet import *


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        alice, bob = c.funded(alice="5000 USDC 5 FEE", bob="5000 USDC 5 FEE")
        order = bob("buy", 1, "ETH/USDC", "--price", 50)
        for _ in range(2):
            alice("fund", 5000, "USDC")
        c.quiet(alice, bob)
        is_final = lambda it: veil("receipt", "--cluster", c.dir, it)["status"] in SETTLED
        until(lambda: all(map(is_final, order["moves"])), "finality")
        c.cut_power("sequencer-0")
        if not CONTROL:
            c.wipe("sequencer-0")
        c.start("sequencer-0")
        until(lambda: CONTROL or c.rebuild("--yes").json.get("rebuilt"), "rebuild", 120, 1)
        c.trading()

        if alice.held("available") != {"USDC": 15000}:
            raise Broken("the deposits are not available")
        tries = [alice.attempt("buy", 290, "ETH/USDC", "--price", 50, "--ioc") for _ in range(2)]
        tries.append(alice.attempt("buy", 290, "ETH/USDC", "--price", 50))
        check(
            any(not it.code for it in tries),
            f"with 15000 USDC available on a healthy cluster, 3 of 3 orders for 14500 failed: {tries[-1].message}",
        )
        cancel = bob.attempt("cancel", order["id"], "--hard")
        check(
            not cancel.code,
            f"`cancel --hard` of an order from before the rebuild is {cancel['outcome']}",
        )
        return "the earlier notes could be merged and spent"


main(scenario)
