"""A withdrawal is on its way when the sequencer loses power. Its command is killed, and its era is over by the time of the rerun. That must bring it to an end, and pay once.
In the control the sequencer keeps running."""

from halfway import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (wallet,) = c.funded(alice="100 USDC 1 FEE")
        line = "withdraw", "all", "USDC", "--request-id", "rent"
        Halfway(c, wallet, *line, is_taken=False).kill()
        if not CONTROL:
            (sequencer,) = c.nodes("sequencer")
            c.cut_power(sequencer)
            c.start(sequencer)
        c.accepting()
        outcomes = [wallet.attempt(*line).json.get("outcome") for _ in range(2)]
        check(outcomes[-1] == "done", f"the reruns ended as {outcomes}")
        paid = wallet.history("withdrawal")
        check(len(paid) == 1 and "USDC" not in wallet.held(), f"the wallet has paid {paid}")
        return "the withdrawal was paid once"


main(scenario)
