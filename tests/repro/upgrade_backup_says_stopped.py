"""A cluster of VEIL_OLD (0.6.0) is backed up, and upgraded with a rolling restart. No majority ever stops, so the next backup must give no warning and keep no earlier one."""

from ops_site import *


def scenario():
    new = lib.VEIL
    use(OLD)
    with cluster("1s", "--exchange-members", 1) as c:
        (alice,) = c.funded(alice="1 ETH 1 FEE")
        alice("sell", 1, "ETH/USDC", "--price", 2000)
        back_up(c)
        for config in c.dir.glob("sequencer-*/node.toml"):
            text = re.sub(r"(snapshot_every_bytes =) \d+", r"\1 1000", config.read_text())
            config.write_text(text)
        use(new)
        veil("cluster", "restart", "--dir", c.dir)
        veil("cluster", "raise-formats", "--dir", c.dir, "--yes")
        c.operator("upgrade")
        c.settle(alice)
        c.blocks(10)
        said = back_up(c).err
        check(not said and not any(place(c).glob("kept-*")), f"the backup says: {said}")
        (order,) = alice("orders")["orders"]
        check(order["status"] == "open", f"the order is {order['status']}")
        return "the backup replaced the one from before the upgrade"


main(scenario)
