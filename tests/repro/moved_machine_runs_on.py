"""A replica is moved while its old machine is away, which then wakes. It must stop, as docs/internals/replication.md says. In the control it wakes before its certificate is revoked."""

from fleet import *
from lib import signal_child

ROLE = next((it for it in sys.argv[1:] if it in ("ledger", "exchange")), "sequencer")


def scenario():
    with fleet(**{ROLE: 3}) as c:
        name = f"{ROLE}-0"
        c.ready(*c.running)
        old, home = c.running[name], c.home
        signal_child(old, signal.SIGSTOP)
        if CONTROL:
            c.leader(ROLE), c.stall(True)
        veil("cluster", "replace", "--dir", c.dir, name, c.host())
        c.home = lambda it: c.scratch / "new" if it == name else home(it)
        c.deploy(name), c.ready(name)
        if not CONTROL:
            until(lambda: "revoked the certificate" in c.log(name), "revocation")
            c.blocks(4)
        old.send_signal(signal.SIGCONT)
        stopped = within(90, lambda: old.poll() is not None)
        c.home = home
        check(stopped, f"the old machine still runs, and its /ready says {c.http(name, '/ready')}")
        return "the old machine stopped"


main(scenario)
