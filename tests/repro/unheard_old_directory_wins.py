"""An exchange is added from an old copy of the cluster's directory while the sequencer is down. Publishing that must not undo a later exchange and its market. In the control the copy is up to date, and its exchange must be published."""

from fleet import *


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        copy = c.scratch / "copy"
        shutil.copytree(c.dir, copy)
        (later,) = c.add(exchange=1)
        c.operator("market", "ETH/USDC", "--home", later)
        if CONTROL:
            shutil.copytree(c.dir, copy, dirs_exist_ok=True)
        c.stop("sequencer-0")
        veil("cluster", "add", "--dir", copy, "--hosts", c.hosts_file(exchange=1))
        c.start("sequencer-0")
        c.accepting()
        published = veil("cluster", "publish", "--dir", copy, must=False)
        home = c.operator("market", "ETH/USDC")["home"]
        check(home == later, f"the copy moved ETH/USDC from {later} to {home}")
        is_right = not published.code if CONTROL else "latest copy" in published.message
        check(is_right, f"`cluster publish` gave {published.code}: {published.message[:80]}")
        return "the copy undid nothing"


main(scenario)
