"""The sequencers lose power when one has finished a rebuild and the other two are still reading the ledger. No disk is lost, so they must go on."""

import re

from cuttable import Link
from fleet import *


def scenario():
    with fleet(builder=1) as c:
        alice, bob = c.funded(alice="100 USDC 1 FEE", bob="100 USDC 1 FEE")
        alice("withdraw", 5, "USDC")
        c.quiet(alice)
        group = c.named("sequencer")
        c.kill(*group), c.wipe(*group)
        links = {}
        for name in group:
            config = c.home(name) / "node.toml"
            ledger = re.search(r"ledgers = \[\"[^@]*@([^/]*)/", config.read_text())[1]
            links[name] = Link(ledger)
            config.write_text(config.read_text().replace(f"@{ledger}/", f"@{links[name].address}/"))
        c.start(*group)
        trust_disk(c, group[0])
        until(lambda: "older" in (c.status()["refusing"] or ""), "refusal")
        slow = [name for name in group if name != c.leader("sequencer")["name"]]
        if not CONTROL:
            for name in slow:
                links[
                    name
                ].cut()  # Stands for followers that read a long chain more slowly than the leader.
        say(
            "rebuild:",
            c.rebuild("--yes").json.get("rebuilt"),
            {n: c.http(n, "/ready") for n in group},
        )
        say("status:", [(n["name"], n["waiting_for"]) for n in c.nodes("sequencer")])
        bob("withdraw", 20, "USDC")
        c.cut_power(*group)
        for link in links.values():
            link.is_cut = False
        c.start(*group)
        if not within(20, lambda: c.status().get("trading")):
            return check(
                False,
                f"no disk was lost, and a receipt is out, but 20 s later: {c.nodes('sequencer')[0]['waiting_for']}",
            )
        c.settle(bob)
        check(rows(bob)[0][2] == "final", f"the receipt is {rows(bob)[0][2]}")
        return "the sequencers went on"


main(scenario)
