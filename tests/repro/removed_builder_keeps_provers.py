"""The builder that posts is retired with `cluster remove`, and its process is left running. Receipts must still settle in time.

With `cut`, it is not removed, and only loses its links to the sequencers."""

import re

from cuttable import Link
from fleet import *

CUT = "cut" in sys.argv[1:]


def relay_sequencers(c, name):
    config, links = c.home(name) / "node.toml", []
    text = config.read_text()
    for address in re.findall(r"@([^/]*)/", re.search(r"sequencers = \[[^\]]*\]", text)[0]):
        links.append(Link(address))
        text = text.replace(f"@{address}/", f"@{links[-1].address}/")
    config.write_text(text)
    c.stop(name), c.start(name), c.ready(name)
    return links


def scenario():
    with fleet(builder=2) as c:
        c.ready(*c.running)
        links = {name: relay_sequencers(c, name) for name in c.named("builder") if CUT}
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        c.quiet(alice)
        gone = c.leader("builder")["name"]
        if CUT:
            for link in links[gone]:
                link.cut()
            others = lambda: [n for n in c.nodes("builder") if n["name"] != gone]
            until(lambda: others()[0]["leader"], "other poster")
        else:
            veil("cluster", "remove", gone, "--dir", c.dir)
        if CONTROL:
            c.stop(gone)
        c.trading()
        until(lambda: not alice.attempt("withdraw", 5, "USDC").code, "withdrawal", 60, 1)
        start = c.ledger("status")["height"]
        # The old poster gives up by itself after 50 blocks, and an undisturbed receipt takes about 16.
        while rows(alice)[0][2] != "final" and c.ledger("status")["height"] < start + 36:
            time.sleep(1)
        aborted = c.log("prover-0").count('"abandoned"')
        say(rows(alice), c.status()["batches"], c.status()["refusing"], f"{aborted} jobs abandoned")
        check(
            aborted < 20,
            f"{gone} had the prover abandon {aborted} jobs of the new poster, and after "
            f"{c.ledger('status')['height'] - start} blocks the withdrawal is {rows(alice)[0][2]}",
        )
        c.settle(alice)
        say(rows(alice), "after", c.ledger("status")["height"] - start, "blocks")
        return "the receipt settled"


main(scenario)
