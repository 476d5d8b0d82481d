"""While the only builder's link to the ledger is too slow for a proof to arrive in time, trades must be refused, and taken again afterwards."""

import cuttable
from lib import *

BYTES_A_SECOND = 12_000
is_slow = threading.Event()


def pump(link, source, sink):
    try:
        while data := source.recv(2000):
            if is_slow.is_set():
                time.sleep(len(data) / BYTES_A_SECOND)
            sink.sendall(data)
    except OSError:
        pass
    link.close(source, sink)


def scenario():
    cuttable.Link.pump = pump
    with cluster("500ms", "--exchanges", 0, "--sequencers", 1, "--builders", 1) as c:
        cuttable.relay(c, "builder", "ledger")
        c.accepting()
        refusal = lambda: "waiting to be" in (c.status()["refusing"] or "")
        if "control" in sys.argv:
            check(not within(20, refusal), "trades are refused though the link is fast")
            return "trades were taken while the link was fast"
        is_slow.set()
        check(within(120, refusal), "trades are taken though a proof would take 22 blocks to post")
        is_slow.clear()
        c.accepting()
        return "trades were refused while the link was slow, and then taken again"


main(scenario)
