"""A ledger is recovered on new machines, and those are lost too. A backup is restored on the first machines.

One replica of the recovered group then comes back alone. It knows those addresses as former ones, and must not stop the restored group.
"""

from cut_off import *

KEPT, LOST = "ledger-2", ("ledger-0", "ledger-1")


def scenario():
    with fleet(ledger=3, sequencer=1) as c:
        (first,), survivor = c.scratch.glob("hosts-*.txt"), addresses(c)[2]
        c.kill(*LOST)
        recover(c, KEPT, LOST, c.hosts_file(ledger=2))
        veil("cluster", "backup", "--dir", c.dir, "--to", c.scratch / "backup")
        c.kill(*c.running)
        c.running.clear()

        c.home = lambda name: c.scratch / name
        first.write_text(first.read_text().replace(survivor, c.host()))
        line = "restore", "--dir", c.dir, "--from", c.scratch / "backup", "--hosts", first, "--yes"
        veil("cluster", *line)
        c.deploy(*(config.parent.name for config in c.dir.glob("*/node.toml")))
        veil("cluster", *line)
        restored = [c.running[name] for name in c.named("ledger")]

        c.home = lambda _: c.scratch / "new-hosts" / LOST[0]
        c.start("stray")
        until(lambda: c.http("stray", "/ready")[0], "start of the stray replica")
        check(not within(10, lambda: count_stopped(restored)), "it stopped the restored group")
        return "the restored group runs on"


main(scenario)
