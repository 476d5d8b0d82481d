"""No replica can store its list of revoked certificates when a gateway is removed. The gateway must still be cut off. In the control the disks work."""

from fleet import *


def scenario():
    with fleet(sequencer=1, gateway=2) as c:
        # A folder in the draft's place makes each write fail.
        for name in [] if CONTROL else ["sequencer-0", "ledger-0", "gateway-0"]:
            (c.home(name) / "keys" / "trust.tmp").mkdir()
        veil("cluster", "remove", "gateway-0", "--dir", c.dir)
        is_cut_off = within(30, lambda: c.http("gateway-0", "/ready")[0] == 503)
        check(is_cut_off, "the removed gateway is still ready")
        c.trading()
        return "the removed gateway was cut off"


main(scenario)
