"""`cluster restart --exec` rolls a cluster on many hosts under orders. No order may be refused. It must restart nothing while a group lacks a member or a node is out of reach, notice a command that does nothing, and finish after a run that left a node down."""

from ops_trading import *


def scenario():
    with fleet(ledger=3, gateway=2, exchange=3) as c:
        traders, asked = Traders(c), c.scratch / "asked"
        asked.mkdir()
        # The script stands in for each host's service manager.
        command = f"cd {asked}; touch {{name}}@{{host}}; while [ -e {{name}}@{{host}} ]; do sleep 0.05; done"
        restarted, is_broken = [], []

        def manage():
            for request in asked.iterdir():
                name, host = request.name.split("@")
                check(f"{host}:" in (c.home(name) / "node.toml").read_text(), f"{name} at {host}")
                c.stop(name)
                if not is_broken:
                    c.start(name)
                    restarted.append(name)
                request.unlink()

        def refused(words, *flags):
            said = finish(start_command(c, "restart", *flags))
            check(said.code and words in said.message, f"{flags} gave {said.message[-200:]}")
            check(not restarted, f"{flags} restarted {restarted}")

        with meanwhile(manage, 0.02), meanwhile(traders.trade, 0.2) as taken:
            traders.await_fills("at first")
            refused("--exec")
            refused("put {name} in it", "--exec", "true")
            refused("failed", "--exec", "false {name}")
            refused("still runs", "--exec", "true {name}", "gateway-0")

            # With the wrong ports in its list, the command sees what it would behind a firewall.
            listed = (c.dir / "cluster.toml").read_text()
            (c.dir / "cluster.toml").write_text(listed.replace(":7100", ":7101"))
            refused("cannot tell whether", "--exec", command)
            (c.dir / "cluster.toml").write_text(listed)

            is_broken.append(True)
            child = start_command(c, "restart", "--exec", command, "sequencer-1")
            until(lambda: c.running["sequencer-1"].poll() is not None, "stop of sequencer-1")
            until(lambda: not any(asked.iterdir()), "end of the command")
            child.kill()
            is_broken.clear()
            refused("bring sequencer-1 back", "--exec", command, "ledger-0", "sequencer-0")

            began = time.monotonic()
            done = finish(start_command(c, "restart", "--exec", command), 300)
            say(f"{len(restarted)} nodes in {time.monotonic() - began:.1f} s")
            check(not done.code, f"the restart ended with {done.message[-200:]}")
            check(sorted(restarted) == sorted(c.running), f"it restarted {restarted}")
            traders.await_fills("after the restart")
        check(all(taken), f"{taken.count(False)} of {len(taken)} pairs of orders were not taken")
        return f"all {traders.check_books()} fills settled"


main(scenario)
