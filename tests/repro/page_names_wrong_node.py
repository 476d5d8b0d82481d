"""A gateway is removed, and the others get their new node.toml. When another then dies, the page must name that one. In the control none is removed."""

from fleet import *


def scenario():
    with fleet(sequencer=1, gateway=3) as c:
        if not CONTROL:
            veil("cluster", "remove", "gateway-0", "--dir", c.dir)
            c.kill("gateway-0")
            c.stop("gateway-1")
            shutil.copy(c.dir / "gateway-1" / "node.toml", c.home("gateway-1"))
            c.start("gateway-1")
        c.ready("gateway-1", "gateway-2")

        def down():
            code, text = c.http("gateway-1", "/api/state")
            if code == 200:
                return [it["name"] for it in json.loads(text)["nodes"] if it["condition"] == "down"]

        until(lambda: down() == [], "a page with every node up")
        c.kill("gateway-2")
        until(down, "a warning")
        say(
            "`cluster status` calls down:",
            [it["name"] for it in c.status()["nodes"] if not it["up"]],
        )
        check(
            within(10, lambda: down() == ["gateway-2"]),
            f"gateway-2 is dead, and the page that gateway-1 serves says `Down: {', '.join(down() or [])}`",
        )
        return "the page names the dead node"


main(scenario)
