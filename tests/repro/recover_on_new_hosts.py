"""Two machines of three die under orders, each with a ledger replica and a sequencer. One `cluster recover` must bring both groups back on new machines, however it is interrupted, with every receipt. It must change nothing when it refuses."""

from ops_trading import *


def scenario():
    with fleet(ledger=3, exchange=3) as c:
        traders = Traders(c)

        def refused(words, *flags):
            before = {it: it.read_bytes() for it in c.dir.glob("**/*.toml")}
            said = veil("cluster", "recover", "--dir", c.dir, *flags, must=False)
            check(said.code and words in said.message, f"{flags} gave {said.message[-200:]}")
            check(all(it.read_bytes() == old for it, old in before.items()), f"{flags} wrote")

        with meanwhile(traders.trade, 0.2):
            traders.await_fills("at first")
            healthy = veil("cluster", "recover", "--dir", c.dir, "--keep", "ledger-0", "--yes")
            check(not healthy["recovered"], "a healthy group was recovered")
            kept = [c.leader(role)["name"] for role in ("ledger", "sequencer")]
            lost = [it for it in c.named("ledger") + c.named("sequencer") if it not in kept]
            c.cut_power(*lost)
            for name in lost:
                shutil.rmtree(c.home(name))

            advice = lambda: " ".join(c.status()["warnings"])
            is_advised = within(10, lambda: all(f"recover --keep {it}" in advice() for it in kept))
            check(is_advised, f"the status advises: {advice()}")

            hosts = c.hosts_file(ledger=2, sequencer=2)
            keep = [word for name in kept for word in ("--keep", name)]
            refused("add --keep", "--keep", kept[1], "--yes")
            refused("add --yes", *keep, "--hosts", hosts)
            refused("is left for", *keep, "--hosts", c.hosts_file(sequencer=3), "--yes")
            refused("has a gateway line", *keep, "--hosts", c.hosts_file(gateway=1), "--yes")

            line = "recover", *keep, "--hosts", hosts, "--yes"
            places = [it.split()[1] + ":" for it in hosts.read_text().splitlines()]
            moved = lambda: sum(it in (c.dir / "cluster.toml").read_text() for it in places)
            child = start_command(c, *line)
            until(moved, "first move", 90, 0.001)
            child.kill()
            child = start_command(c, *line)
            next(it for it in child.stderr if it.startswith(b"Copy "))
            check(moved() == 4, f"{moved()} replicas have moved")
            child.kill()

            began = time.monotonic()
            c.deploy(*lost)
            for seconds in 0.3, 0.6, 1, 2:
                interrupt(c, seconds, *line)
            done = finish(start_command(c, *line), 200)
            say(f"{time.monotonic() - began:.1f} s from starting the new machines")
            if done.code or not done["status"]["trading"]:
                return check(False, f"the last run ended with {done.message[-300:]}")
            traders.await_fills("after the recovery")
            c.ready(*lost)
            c.kill(*kept)
            traders.await_fills("on the new machines alone")
        return f"all {traders.check_books()} fills outlived the loss of both majorities"


main(scenario)
