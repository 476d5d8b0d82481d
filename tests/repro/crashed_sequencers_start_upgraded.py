"""A stop with a shown size has crashed every sequencer of VEIL_OLD (0.7.0) for good. They must start on this release,
settle every receipt that they gave, and know the ended order."""

from fleet import *

NEW = lib.VEIL


def scenario():
    use(OLD)
    with fleet(sequencer=3, exchange=1) as c:
        alice, bob, carol = c.funded(
            alice="2 ETH 1 FEE", bob="5000 USDC 1 FEE", carol="2 ETH 1 FEE"
        )
        carol("sell", 2, "ETH/USDC", "--price", 2000)
        daemon, sequencers, bought = Daemon(bob), c.named("sequencer"), []

        def buy():
            terms = {"market": "ETH/USDC", "side": "buy", "amount": "0.01", "price": "2000"}
            answer = daemon.post("/orders", False, ioc=True, **terms)
            if not answer.code and answer["filled"] != "0":
                bought.append(answer["id"])

        stop = alice("sell", 1, "ETH/USDC", "--price", 1800, "--stop", 1900, "--show", "0.5")
        stop = alice("replace", stop["id"], "--price", 1850)
        alice("cancel", stop["id"])
        with meanwhile(buy, 2):
            dead = lambda: sum(c.running[name].poll() is not None for name in sequencers)
            until(lambda: dead() >= 2, "crash of the old sequencers", 90)
        c.kill(*(name for name in sequencers if c.running[name].poll() is None))

        use(NEW)
        c.start(*sequencers)
        c.accepting()
        daemon.kill()
        c.settle(bob)
        check(not dead(), f"{dead()} sequencers have died again")
        statuses = [it["status"] for it in bob.history("trade")]
        check(
            len(statuses) >= len(bought) > 0 and set(statuses) <= set(SETTLED),
            f"{len(bought)} trades had receipts, and the history has {statuses}",
        )
        ended = alice.restored("again")("orders", stop["id"])
        check(ended["status"] == "cancelled", f"the stop is {ended}")
        return f"the sequencers started, and all {len(statuses)} trades settled"


main(scenario)
