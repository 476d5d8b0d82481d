"""A move is undone before its folder has run, and the member that stayed gets only its new node.toml. Someone then starts that folder. The member must keep its certificate."""

from fleet import *


def scenario():
    with fleet() as c:
        name, home = "sequencer-1", c.home
        c.ready(*c.running)
        first = c.nodes("sequencer")[1]["url"].split("@")[1].split("/")[0]
        veil("cluster", "replace", "--dir", c.dir, name, c.host())
        shutil.copytree(c.dir / name, home("abandoned"))
        veil("cluster", "replace", "--dir", c.dir, name, first)
        c.stop(name)
        shutil.copy(c.dir / name / "node.toml", home(name))
        c.start(name), c.ready(name)
        if not CONTROL:
            c.start("abandoned")
            until(lambda: "starting" in c.log("abandoned"), "the folder's start", 60)
        c.blocks(20)
        if c.running[name].poll() is not None:
            return check(False, f"{name} has stopped: {c.log(name).splitlines()[-1]}")
        check(not (home(name) / "keys/trust").exists(), "a certificate was revoked")
        return "the member that stayed goes on"


main(scenario)
