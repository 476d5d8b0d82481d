"""An exchange's member moves, and a second exchange takes its address. While the first has no majority, a device with the old addresses cancels everything: if that is done, it must hold. The control uses another host."""

from fleet import *


def scenario():
    with fleet(sequencer=1, exchange=3) as c:
        phone, first = c.wallet("phone"), c.named("exchange")
        phone.cluster = Cluster(c.scratch / "elsewhere", ())
        phone.cluster.dir.mkdir(parents=True)
        shutil.copy(c.dir / "cluster.toml", phone.cluster.dir)

        left = c.nodes("exchange")[0]["url"].split("@")[1].split(":")[0]
        veil("cluster", "replace", "--dir", c.dir, "exchange-0", c.host())
        c.kill("exchange-0")
        shutil.rmtree(c.home("exchange-0"))
        c.deploy("exchange-0")
        c.ready("exchange-0")
        hosts = c.scratch / "more.txt"
        hosts.write_text(f"exchange {c.host() if CONTROL else left}\n")
        (added,) = veil("cluster", "add", "--dir", c.dir, "--hosts", hosts)["nodes"]
        c.deploy(added["name"])
        c.ready(added["name"])

        c.stop("exchange-0", first[1])
        until(lambda: not any(it["leader"] for it in c.nodes("exchange")[:3]), "loss of the lead")
        # A member that takes over a second to greet still counts as gone.
        fails = within(30, lambda: phone.attempt("cancel", "--all").code)
        check(fails, "`cancel --all` was done, though its exchange has no leader")
        return "the cancel failed"


main(scenario)
