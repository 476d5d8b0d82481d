"""All members of an exchange are stopped, and one member's data moves to a new disk with `cp -a`. The other two keep their originals,
so resting orders must stay. Each member takes a turn. The control copies nothing."""

from fleet import *


def scenario():
    with fleet(sequencer=1, exchange=3) as c:
        (alice,) = c.funded(alice="50 ETH 5 FEE")
        group = c.named("exchange")
        alice("sell", 10, "ETH/USDC", "--price", 200)
        for name in group * 4:
            c.kill(*group)
            if not CONTROL:
                subprocess.run(
                    ["cp", "-a", c.home(name) / "data", c.scratch / f"backup-{name}"], check=True
                )
                c.restore(name), shutil.rmtree(c.scratch / f"backup-{name}")
            c.start(*group), c.ready(*group), c.trading()
            until(lambda: alice("orders")["up_to_date"], "answer")
            (order,) = alice("orders", "--all")["orders"]
            if order["status"] != "open":
                return check(
                    False,
                    f"only {name} was a copy, and the order is {order['status']} ({order['cause']})",
                )
            c.blocks(1)
        return "the order stayed"


main(scenario)
