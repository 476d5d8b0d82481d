"""An exchange's member moves, and a second exchange takes its address. While every member of the first is down, a device with the old addresses cancels everything. That must be done, and hold. The control uses another host."""

from fleet import *
from patient import steadily
from taking import take


def scenario():
    with fleet(sequencer=1, exchange=3) as c:
        laptop, taker = c.funded(laptop="5 ETH 1 FEE", taker="5000 USDC 1 FEE")
        phone, first = laptop.restored("phone"), c.named("exchange")
        order = steadily(laptop, "sell", 1, "ETH/USDC", "--price", 2000)["id"]
        phone.cluster = Cluster(c.scratch / "elsewhere", ())
        phone.cluster.dir.mkdir(parents=True)
        shutil.copy(c.dir / "cluster.toml", phone.cluster.dir)

        left = c.nodes("exchange")[0]["url"].split("@")[1].split(":")[0]
        veil("cluster", "replace", "--dir", c.dir, "exchange-0", c.host())
        c.kill(*first)
        hosts = c.scratch / "more.txt"
        hosts.write_text(f"exchange {c.host() if CONTROL else left}\n")
        (added,) = veil("cluster", "add", "--dir", c.dir, "--hosts", hosts)["nodes"]
        c.deploy(added["name"])
        c.ready(added["name"])

        ended = steadily(phone, "cancel", "--all")["ended_orders"]
        check(ended == [order], f"`cancel --all` ended {ended}")
        c.start(*first[1:])
        c.ready(*first[1:])
        bought = take(taker)
        check(bought == "0", f"`cancel --all` was done, and the order then sold {bought} ETH")
        return "the cancel held"


main(scenario)
