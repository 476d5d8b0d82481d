"""Cuts each link between two roles in each direction, and hangs each disk, under a light load. `.ci/long` runs it.

Usage: sweep.py BUILDERS [CASE...]. With 0 builders, each sequencer runs one inside. It needs root and nft, and takes half an hour.
In a case, a capital is the node that leads or posts, and a small letter another. `S>ledger` drops all that the sequencers' leader
sends to any ledger replica, and `S` alone hangs its disk. Each fault lasts until trades that came after it are final.
"""

import itertools

from rig import *

isolate()
from raw import Raw, client

BUILDERS = int(sys.argv[1])
SECONDS_MAX = 70
# Trades count as after a fault once it is this old.
SETTLING_IN = 12
LINKS = [
    *("S gateway", "S ledger", "S prover", "S s", "S sequencer", "s gateway", "s ledger"),
    *("L sequencer", "L gateway", "L exchange", "L l", "L ledger", "g ledger", "g sequencer"),
    *("B ledger", "B prover", "X sequencer", "X S", "X ledger", "S exchange", "x sequencer"),
    *(("B sequencer", "S builder", "L builder", "B b", "b sequencer") if BUILDERS else ()),
]
ROLES = {"s": "sequencer", "l": "ledger", "x": "exchange", "b": "builder", "g": "gateway"}
CUTS = [">".join(ends) for link in LINKS for ends in itertools.permutations(link.split())]
CASES = sys.argv[2:] or [*("SsLlBb" if BUILDERS else "SsLlB"), *CUTS]


def nodes(c, end):
    if len(end) > 1:
        return c.named(end)
    role = ROLES[end.lower()]
    first = c.poster() if role == "builder" else "gateway-0" if role == "gateway" else c.lead(role)
    return [first if end.isupper() else next(n for n in c.named(role) if n != first)]


def withdraw(gateway, owner, notes, answers):
    """Spends each of `notes` and its successors, twice a second."""
    unknown = None
    while True:
        sent = unknown or [client.withdrawal(owner, note, 8, 10**5) for note in notes]
        try:
            got = client.submit(gateway, [action for action, _ in sent], bool(unknown))
        except client.grpc.RpcError:
            got = ["unknown"]
        unknown = sent if "unknown" in got else None
        answers.extend((now(), str(it)[:40]) for it in (["unknown"] if unknown else got))
        if not unknown:
            notes = [
                s if it == "receipt" else n for it, (_, s), n in zip(got, sent, notes, strict=True)
            ]
        time.sleep(0.5)


def buy(taker, fills):
    while True:
        order = {"market": "ETH/USDC", "side": "buy", "amount": "0.001", "price": "2000"}
        try:
            if float(taker.post("/orders", False, **order, ioc=True).json.get("filled", 0)):
                fills.append(now())
        except OSError:
            pass
        time.sleep(1)


def longest_gap(times, start):
    inside = [start, *(it for it in times if it > start), now()]
    return max(b - a for a, b in itertools.pairwise(inside))


def scenario():
    with rig(builder=BUILDERS, exchange=3) as c:
        raw, keys = Raw(c), c.scratch / "public"
        (keys / "keys" / "gateway-1").symlink_to(c.dir / "gateway-1" / "keys")
        gateways = [client.Node(keys, it) for it in c.nodes("gateway")]
        owner = client.Owner(os.urandom(16), raw.owner.chain)
        ledger = client.Node(keys, c.nodes("ledger")[0])
        notes = client.deposit(ledger, owner, [(0, 10**8), (1, 10**7)], 8)
        seller, buyer = c.funded(seller="50 ETH 50 FEE", buyer="50000 USDC 50 FEE")
        seller("sell", 10, "ETH/USDC", "--price", 2000, "--fills", 2048)
        answers, fills = [], []
        loads = [(withdraw, gateways[n], owner, notes[n::2], answers) for n in (0, 1)]
        for run, *args in [*loads, (buy, Daemon(buyer), fills)]:
            threading.Thread(target=run, args=args, daemon=True).start()

        receipts = lambda: [at for at, it in answers if it == "receipt"]
        highest = lambda name: max(c.metric(n, name) or 0 for n in c.named("ledger"))
        leaders = lambda: [nodes(c, end)[0] for end in "SLXB"]
        for case in CASES:
            rest = now()
            until(
                lambda: min(max(receipts(), default=0), max(fills, default=0)) > rest + 3,
                "trades",
                150,
            )
            ends, before, start = [nodes(c, end) for end in case.split(">")], leaders(), now()
            late = highest("veil_ledger_late_batches_total")
            cut = c.cut(*ends, "out") if ends[1:] else c.freeze(ends[0][0])
            time.sleep(SETTLING_IN)
            goal = len(receipts()) + len(fills)
            is_over = lambda: (
                highest("veil_ledger_final_actions_total") > goal
                and fills[-1] > start + SETTLING_IN
            )
            ended = within(SECONDS_MAX - SETTLING_IN, is_over, 1)
            gaps = longest_gap(receipts(), start), longest_gap(fills, start)
            moved = "".join(
                end for end, a, b in zip("SLXB", before, leaders(), strict=True) if a != b
            )
            refusals = sorted({it for at, it in answers if at > start} - {"receipt"})
            late = highest("veil_ledger_late_batches_total") - late
            say(
                f"{case:16} {now() - start:3.0f} s, gaps {gaps[0]:.1f} and {gaps[1]:.1f} s, moved {moved or '-'}",
                *refusals,
            )
            if not check(
                ended and not late and not c.dead(),
                f"{case} stopped trades, or made {late:.0f} batches late",
            ):
                say(problems[-1], ends, c.dead(), c.status())
            c.heal(cut) if ends[1:] else c.thaw(ends[0][0])
            c.start(*c.dead())
        audit = veil("audit", "--cluster", c.dir).json
        check(not audit["late_batches"], f"{audit['late_batches']} batches were late")
        return f"{len(receipts())} receipts and {len(fills)} fills in {audit['batches']} batches, none late"


# Not as `main(...)`, which would put it into `.ci/run`.
lib.main(scenario)
