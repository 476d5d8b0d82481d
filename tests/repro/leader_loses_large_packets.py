"""A leader whose full-size packets are lost (an MTU black hole, as in a tunnel) commits nothing, and must be replaced (R7, B1).

It is the ledger's leader, or with the argument `sequencer` the sequencers'. The control does the same to a follower. Needs root, nft and rig.py.
"""

from rig import *

isolate()
from raw import Raw, client

ROLE = "sequencer" if "sequencer" in sys.argv else "ledger"


def scenario():
    with rig(disks=False, gateway=1, prover=1) as c:
        owner, leader = Raw(c), c.lead(ROLE)
        notes = client.deposit(
            client.Node(c.scratch / "public", c.nodes("ledger")[0]),
            who := client.Owner(os.urandom(16), owner.owner.chain),
            [(0, 100), (1, 5)],
            64,
        )
        until(lambda: client.is_live(owner.gateway, notes[-1]), "usable deposit")
        if owner.send(owner.withdrawal()) != "receipt":
            raise Broken("the first trade got no receipt")
        members, height = c.named(ROLE), c.ledger("status")["height"]
        victim = next(name for name in members if name != leader) if CONTROL else leader
        c.cut([victim], members, "out", "meta length > 1400 drop")
        # So many at once are more than one packet holds. For the ledger, a post is.
        trades = [client.withdrawal(who, note, 8, height + 280)[0] for note in notes]

        def works():
            try:
                answers = client.submit(owner.gateway, trades, True)
            except client.grpc.RpcError:
                answers = ["unknown"]
            return "unknown" not in answers and any(
                c.metric(n, "veil_ledger_final_actions_total") for n in c.named("ledger")
            )

        if not within(60, works, 1):
            status = c.status()
            say(
                status["batches"],
                status["refusing"],
                c.ledger("status")["height"] - height,
                "blocks on",
                [c.http(n, "/ready") for n in members],
            )
            check(
                False,
                f"{c.lead(ROLE)} still leads 60 s after {victim} began to lose its large packets; trades get no receipt or do not settle, and the status says: {status['refusing'] or 'accepting'}",
            )
        return "trades were answered, and the first receipt settled"


main(scenario)
