"""`cluster add` of an exchange is interrupted while it waits for a hung gateway, and is run again. Once the folders that it names run, `status --check` must pass. In the control it is not interrupted."""

from ops_trading import *


def scenario():
    with fleet(sequencer=1, exchange=1, gateway=2, block_time="500ms") as c:
        hosts, listed = c.hosts_file(exchange=3), c.dir / "cluster.toml"
        if not CONTROL:
            c.signal(signal.SIGSTOP, "gateway-1")
            first = start_command(c, "add", "--hosts", hosts)
            until(lambda: "exchange-1" in listed.read_text(), "new list of nodes", pause=0.01)
            first.send_signal(signal.SIGINT)
            if (printed := finish(first)).out:
                raise Broken(f"the first run ended: {printed.out}")
            c.signal(signal.SIGCONT, "gateway-1")
        added = veil("cluster", "add", "--dir", c.dir, "--hosts", hosts)
        c.deploy(*(node["name"] for node in added["nodes"]))

        passes = lambda: not veil("cluster", "status", "--dir", c.dir, "--check", must=False).code
        check(
            within(15, passes),
            f"`status --check` fails: {[it['trouble'] for it in c.status()['exchanges']]}",
        )
        return "one exchange was added"


main(scenario)
