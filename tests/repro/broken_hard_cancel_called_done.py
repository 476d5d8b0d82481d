"""A rebuild gives up the move of a `cancel --hard`. A rerun must not say `done` on the strength of that move.
In the control the move settles before the disk is lost."""

from fleet import *


def rebuild(c, *wallets):
    if CONTROL:
        c.blocks(12)
        c.quiet(*wallets)
    c.cut_power("sequencer-0")
    c.wipe("sequencer-0")
    c.start("sequencer-0")
    until(lambda: c.rebuild("--yes").json.get("rebuilt"), "rebuild", 120, 1)
    c.trading()


def require_fate(c, receipt):
    status = veil("receipt", "--cluster", c.dir, receipt)["status"]
    if status not in (SETTLED if CONTROL else ["broken"]):
        raise Broken(f"the receipt is {status}")


def scenario():
    with fleet(block_time="2s", sequencer=1, exchange=1) as c:
        (alice,) = c.funded(alice="9000 USDC 5 FEE")
        order = alice("buy", 1, "ETH/USDC", "--price", 50)
        is_final = lambda it: veil("receipt", "--cluster", c.dir, it)["status"] in SETTLED
        until(lambda: all(map(is_final, order["moves"])), "finality", 90, 0.5)
        request = "cancel", order["id"], "--hard", "--request-id", "end"
        (move,) = alice(*request)["moves"]
        rebuild(c, alice)
        require_fate(c, move)

        again = alice.attempt(*request)
        check(
            CONTROL or again.code or again["moves"] != [move],
            "a rerun of `cancel --hard` is done, and its only move has a broken receipt",
        )
        return "no broken move was called done"


main(scenario)
