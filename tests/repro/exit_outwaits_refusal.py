"""The operator refuses trades for a moment as `exit` starts. It must still withdraw, and show no note to everyone."""

from books import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        trader = c.wallet("trader")
        trader("fund", 100, "USDC")
        c.settle(trader)
        provers = c.nodes("prover")
        if not CONTROL:
            c.pause(*provers)
            until(lambda: not c.status().get("trading"), "a refusal", 60, 0.5)
        child = trader.spawn("exit")
        if not CONTROL:
            print(child.stderr.readline())
            c.resume()
        left = finish(child)
        withdrawn, demanded = amounts(left["withdrawn"]), amounts(left["demanded"])
        check(
            withdrawn == {"USDC": 100} and not demanded,
            f"`exit` withdrew {show(withdrawn)}, and demanded {show(demanded)} in public",
        )
        return "everything was withdrawn"


main(scenario)
