"""VEIL_OLD (0.5.0) refuses a withdrawal. The folder is upgraded, and a rerun says `refused` again. No upgraded folder may then pay it."""

import lib
from books import *

CONTROL = sys.argv[1:] == ["control"]  # This release gives the first refusal.


def scenario():
    lib.VEIL = os.environ["VEIL_OLD"]
    with cluster("500ms", "--exchanges", 0, "--sequencers", 1) as c:
        lib.VEIL = VEIL if CONTROL else os.environ["VEIL_OLD"]
        (payer,) = c.funded(payer="10 USDC 1 FEE")
        request = ("withdraw", 100, "USDC", "--to", c.wallet("shop").account, "--request-id", "a")
        payer.attempt(*request)
        lib.VEIL = VEIL
        payer("fund", 1000, "USDC")
        was = payer.attempt(*request).json["outcome"]
        again = payer.restored("standby").attempt(*request).json["outcome"]
        check(
            was == again,
            f"after the upgrade the id is {was} in its folder, and then {again} in another",
        )
        lib.VEIL = os.environ["VEIL_OLD"]
        return "the refusal binds"


main(scenario)
