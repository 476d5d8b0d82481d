"""A client with no funds resends withdrawals of notes that do not exist, with far expiries. Afterwards an honest
resend that cannot be accepted must still be refused, and not stay unknown."""

import multiprocessing

from client import *
from lib import *
from meter import usage

FAR, COUNT = 2**26 - 1, int(os.environ.get("COUNT", 2**20))


def false_actions(job):
    """One withdrawal of a note that does not exist, and then many of its successor, which are refused with no wait."""
    chain, count, expiry = job
    owner = Owner(bytes(16), chain)
    parent, note = withdrawal(
        owner,
        Note(NoteKeys(bytes(32)), bytes(28), [(0, 100), (1, 5)] + [(0, 0)] * 6),
        16,
        expiry,
        salt=bytes(8),
    )
    return [parent] + [withdrawal(owner, note, 16, expiry)[0] for _ in range(count)]


def look(c, label):
    for node in c.nodes("sequencer"):
        size = sum(
            f.stat().st_blocks * 512 for f in Path(node["data_dir"]).rglob("*") if f.is_file()
        )
        print(
            label,
            node["name"],
            {k: round(v) for k, v in usage(node["pid"]).items()},
            "disk MB",
            size // 10**6,
            flush=True,
        )


def probe(c, chain):
    gateway = Node(c.dir, c.nodes("gateway")[0])
    return submit(
        gateway, false_actions((chain, 1, c.ledger("status")["height"] + 600))[1:], resend=True
    )[0]


def scenario():
    with multiprocessing.Pool(2) as pool, cluster("1s", "--exchanges", 0, "--prover-slots", 1) as c:
        _alice, _bob = c.funded(alice="5 ETH 1 FEE", bob="5000 USDC 1 FEE")
        gateway = Node(c.dir, c.nodes("gateway")[0])
        chain = gateway.call("Status")[10][0]
        print("before:", probe(c, chain)), look(c, "before")
        start, refused, stuck = time.monotonic(), 0, 0
        for n, (parent, *actions) in enumerate(
            pool.imap_unordered(false_actions, [(chain, 120, FAR)] * (COUNT // 100))
        ):
            got = submit(gateway, [parent] + actions, resend=True)[1:]
            refused += len(got) - got.count("unknown")
            stuck = stuck + 1 if set(got) == {"unknown"} else 0
            if n % 500 == 0 or stuck == 20:
                print(f"{time.monotonic() - start:.0f} s: {refused} refused", flush=True)
            if stuck == 20:
                break
        pool.terminate()
        look(c, "after")
        first = probe(c, chain)
        c.down(), c.up(), look(c, "restarted")
        second = probe(c, chain)
        check(
            "unknown" not in (first, second),
            f"an honest resend is answered {first!r}, and {second!r} after a restart of every node",
        )
        if os.environ.get("HOLD"):
            print("holding", c.dir, flush=True), time.sleep(int(os.environ["HOLD"]))
        return "an honest resend is still refused"


main(scenario)
