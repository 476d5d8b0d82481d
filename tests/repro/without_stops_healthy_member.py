"""One machine is lost, and its `replace` is run. `replace` of a healthy member is refused with "If no machine has its data, add --without". That is so, and doing it must not cost the group its majority unannounced. In the control the first new folder is started first."""

from fleet import *


def scenario():
    with fleet() as c:
        c.ready(*c.running)
        (lost, name, _), home, moved = c.named("sequencer"), c.home, []
        c.home = lambda it: c.scratch / "new" / it if it in moved else home(it)
        replace = lambda *it, **how: veil("cluster", "replace", "--dir", c.dir, *it, **how)
        c.kill(lost), c.wipe(lost), replace(lost, c.host())
        if CONTROL:
            moved.append(lost), c.deploy(lost), c.ready(lost)
        old, done = c.running[name], replace(name, c.host(), "--without", lost, must=False)
        if done.code or "trust_disk" in done.err:
            check(not done.code or "no majority" in done.message, done.message)
            return "`replace` refused or warned"
        moved.append(name), c.deploy(name)
        until(lambda: old.poll() is not None, "the old machine's end")
        if not CONTROL:
            moved.append(lost), c.deploy(lost)
        asks = lambda: "trust_disk" in c.http(name, "/ready")[1]
        until(lambda: asks() or c.http(name, "/ready")[0] == 200, "an outcome", 90)
        check(
            not asks(),
            "`--without` stopped a healthy member with no warning, and the group asks for trust_disk",
        )
        return "the group went on"


main(scenario)
