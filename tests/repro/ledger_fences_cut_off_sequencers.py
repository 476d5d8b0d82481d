"""Two sequencers of three reach only each other and the ledger, while `cluster recover` replaces them.

The ledger shows that they have been replaced, so they must stop although their other links stay down. Needs root and nft.
"""

from cut_off import *

KEPT, LOST = "sequencer-2", ("sequencer-0", "sequencer-1")


def scenario():
    with fleet() as c:
        old, hosts = start_far(c, LOST), c.hosts_file(sequencer=2)
        with cut(near=addresses(c)[3:], far=addresses(c)[1:3]):
            time.sleep(3)
            recover(c, KEPT, LOST, hosts)
            say(f"{count_stopped(old)} old sequencers had stopped when trades were taken")
            check(within(30, lambda: count_stopped(old) == 2, 1), "the old majority runs on")
        return "the ledger stopped the old majority"


main(scenario)
