"""An exchange's member moves, and a second exchange takes its address. While every member of the first is down, a device with the old addresses cancels everything. That must not be done. The control uses another host."""

from fleet import *


def scenario():
    with fleet(sequencer=1, exchange=3) as c:
        phone, first = c.wallet("phone"), c.named("exchange")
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

        is_done = within(20, lambda: not phone.attempt("cancel", "--all").code)
        check(not is_done, "`cancel --all` was done, though its exchange is down")
        return "the cancel failed"


main(scenario)
