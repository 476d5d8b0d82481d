"""The sequencers start on an old backup by mistake, and then on their latest data: resting orders must stand once their owner resumes them."""

from fleet import *


def scenario():
    with fleet(exchange=3) as c:
        sequencers = c.named("sequencer")
        for name in sequencers:
            c.back_up(name)
        c.trading()
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        for price in 200, 201, 202:
            alice("sell", 1, "ETH/USDC", "--price", price)
        c.quiet(alice)

        c.stop(*sequencers)
        for name in sequencers:
            os.rename(c.home(name) / "data", c.scratch / f"latest-{name}")
            shutil.copytree(
                c.scratch / f"{'latest' if CONTROL else 'backup'}-{name}", c.home(name) / "data"
            )
        c.start(*sequencers)
        time.sleep(15)
        say("status:", c.status()["refusing"] or "Taking trades")
        c.stop(*sequencers)  # docs/recovery.md: "Stop that group, and start it on its latest data."
        # The control has gone on from that data, so putting it back would be a real rollback.
        if not CONTROL:
            for name in sequencers:
                c.restore(name, "latest")
        c.start(*sequencers)
        c.accepting()
        alice.resume_orders()

        orders = [
            (order["status"], order["reason"]) for order in alice("orders", "--all")["orders"]
        ]
        say(orders)
        check(
            all(status == "open" for status, _ in orders),
            f"orders on unspent, final notes were ended: {orders[0][1]}",
        )
        return "the orders still stand"


main(scenario)
