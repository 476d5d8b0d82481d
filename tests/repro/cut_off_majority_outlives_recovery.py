"""Two ledger replicas of three are only cut off, and go on making blocks while `cluster recover` replaces them.

Nothing can prevent two ledgers meanwhile. But once the links are back, the old replicas must stop for good. Needs root and nft.
"""

from cut_off import *

KEPT, LOST = "ledger-2", ("ledger-0", "ledger-1")


def scenario():
    with fleet(ledger=3, sequencer=1) as c:
        old, hosts = start_far(c, LOST), c.hosts_file(ledger=2)
        near, far = addresses(c)[2:], addresses(c)[:2]
        with cut(near, far):
            time.sleep(3)
            recover(c, KEPT, LOST, hosts)
            # The recovered group refuses their certificates from then on.
            is_revoked = lambda name: "revoked the certificate" in c.log(name)
            until(lambda: all(map(is_revoked, LOST)), "revocations")
            if count_stopped(old):
                raise Broken("an old replica stopped while it was cut off")

        if not within(30, lambda: count_stopped(old) == 2, 1):
            return check(False, "the old majority runs on")
        with cut(near, far):
            c.home = lambda name: c.scratch / "hosts" / name
            c.start(*LOST)
            again = [c.running[name] for name in LOST]
            check(within(30, lambda: count_stopped(again) == 2), "it runs again after a restart")
        return "the old majority stopped for good"


main(scenario)
