"""A moved replica's old machine stops, and says how to undo the move. Doing just that must work. In the control the whole folder is copied."""

from fleet import *


def scenario():
    with fleet() as c:
        name, home = "sequencer-1", c.home
        c.ready(*c.running)
        old, first = c.running[name], c.nodes("sequencer")[1]["url"].split("@")[1].split("/")[0]
        veil("cluster", "replace", "--dir", c.dir, name, c.host())
        c.home = lambda it: c.scratch / "new" if it == name else home(it)
        c.deploy(name), c.ready(name)
        until(lambda: old.poll() is not None, "the old machine's end")
        until(lambda: "revoked the certificate" in c.log(name), "revocation")
        advice = next(it for it in c.log(name).splitlines() if it.startswith("error"))
        say(advice)
        veil("cluster", "replace", "--dir", c.dir, name, first)
        c.home = home
        if CONTROL or "start it on the new node.toml" not in advice:
            shutil.copytree(c.dir / name, home(name), dirs_exist_ok=True)
        else:
            shutil.copy(c.dir / name / "node.toml", home(name))
        c.start(name)
        has_stopped = lambda: c.running[name].poll() is not None
        until(lambda: has_stopped() or c.http(name, "/ready")[0] == 200, "an outcome", 90)
        check(not has_stopped(), f"started as it advised, it stops: {c.log(name).splitlines()[-1]}")
        return "the move was undone"


main(scenario)
