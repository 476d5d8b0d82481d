"""Each of three sites has a sequencer and a member of the exchange. The exchange's lead must move to the site of the sequencers' leader, and stay there."""

import cuttable
from lib import *

BETWEEN_SITES = 0.04
is_far = {}


def pump(link, source, sink):
    try:
        while data := source.recv(1 << 16):
            time.sleep(BETWEEN_SITES if is_far.get(link) else 0)
            sink.sendall(data)
    except OSError:
        pass
    link.close(source, sink)


def scenario():
    cuttable.Link.pump = pump
    with cluster() as c:
        links = cuttable.relay(c, "exchange", "sequencer")
        members = [node["name"] for node in c.nodes("exchange")]
        sequencers = [node["name"] for node in c.nodes("sequencer")]

        def offset(member, sequencer):
            return (members.index(member) - sequencers.index(sequencer)) % 3

        def leaders():
            return offset(c.leader("exchange")["name"], c.leader("sequencer")["name"])

        for _ in range(2):
            # The sites are drawn so that the two leaders begin in different ones.
            together = (leaders() + 1) % 3
            is_far.update({link: offset(*ends) != together for ends, link in links.items()})
            check(within(45, lambda: leaders() == together), "the leaders stay in different sites")
        for _ in range(3):
            c.blocks(2)
            check(within(20, lambda: leaders() == together), "the leaders part again")
        return "the leaders gathered in one site"


main(scenario)
