"""A rebuild gives up the withdrawals of an `exit`. A rerun must not say that they were made. In the control they settle before the disk is lost."""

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
    with fleet(block_time="2s", sequencer=1) as c:
        (alice,) = c.funded(alice="9000 USDC 5 FEE")
        c.quiet(alice)
        request = "exit", "--request-id", "leave"
        if amounts(alice(*request)["withdrawn"]) != {"USDC": 9000}:
            raise Broken("the first run did not withdraw")
        receipt = alice.history("withdrawal")[0]["receipt"]
        rebuild(c, alice)
        require_fate(c, receipt)

        for flags in (), ("--wait",):
            again = alice.attempt(*request, *flags)
            said = amounts(again.json.get("withdrawn", [])).get("USDC", 0)
            gone = 9000 - alice.held().get("USDC", 0)
            check(
                again.code or said == gone,
                f"a rerun of `{' '.join(('exit', *flags))}` is done with {said} USDC withdrawn, and {gone} have left the rollup",
            )
        return "each rerun reported what was withdrawn"


main(scenario)
