"""One broken link, between the posting builder and the ledger's leader, must not stop settlement while another builder has all its links."""

import re
import urllib.request

from cuttable import relay
from lib import *

is_control = "control" in sys.argv
# With the argument `inside`, the builders run inside the sequencers, as they do by default.
ROLE, BUILDERS = ("sequencer", 0) if "inside" in sys.argv else ("builder", 2)


def find_poster(c):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    posts = lambda node: re.search(
        r"^veil_posting 1",
        direct.open(node["monitor"].rstrip("/") + "/metrics").read().decode(),
        re.MULTILINE,
    )
    return until(lambda: next(filter(posts, c.nodes(ROLE)), None), "posting builder", 30, 0.3)[
        "name"
    ]


def scenario():
    with cluster("1s", "--builders", BUILDERS, "--exchanges", 0) as c:
        links, ledgers = relay(c, ROLE, "ledger"), c.nodes("ledger")
        [alice] = c.funded(alice="5 ETH 1 FEE")
        c.settle(alice)

        poster, leader = find_poster(c), c.leader("ledger")["name"]
        follower = next(ledger["name"] for ledger in ledgers if ledger["name"] != leader)
        # The control breaks a link too, but one to a follower.
        links[poster, follower if is_control else leader].cut()
        time.sleep(3)
        paid = alice.attempt("withdraw", 1, "ETH")
        if paid.code:
            return f"the withdrawal was refused: {paid.message}"
        standing = lambda: veil("receipt", "--cluster", c.dir, paid["receipts"][-1]).json
        within(80, lambda: standing()["status"] in ("final", "late"), 1)
        found, status = standing(), c.status()
        leaders = [node["name"] for node in status["nodes"] if node["leader"]]
        print(
            found,
            status["batches"],
            status["refusing"],
            "leading:",
            leaders,
            "waiting:",
            [node["name"] for node in status["nodes"] if node["waiting_for"] or not node["up"]],
        )
        check(
            found["status"] == "final",
            f"with only the link from {poster} to {leader} broken, the receipt is {found['status']} at block {status['height']}; "
            f"its deadline was block {found['deadline']}, and {find_poster(c)} is the poster",
        )
        return "the receipt settled in time"


main(scenario)
