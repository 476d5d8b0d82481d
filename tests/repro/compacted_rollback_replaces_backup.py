"""A sequencer goes back to an old disk unnoticed, and then deletes the entries at the backup's end from its log. The next backup must leave the earlier one whole. In the control the sequencer never stops, and only one backup may stay."""

from ops_site import *


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        name = "sequencer-0"
        config = c.home(name) / "node.toml"
        text = config.read_text().replace("every_bytes = 536870912", "every_bytes = 2000")
        config.write_text(text)
        c.back_up(name)
        c.trading()

        def length():
            metrics = until(
                lambda: c.http(name, "/metrics")[1].split("\nveil_replica_last_index ")[1:],
                "metrics",
            )
            return float(metrics[0].split()[0])

        def compact(snapshots, beyond=0):
            seen = set()

            def is_done():
                c.operator("market", "ETH/USDC", "--lot", "0.1")
                if length() > beyond:
                    seen.update(os.listdir(c.home(name) / "data/raft/snapshots"))
                return len(seen) > snapshots

            until(is_done, "snapshots", 120, 0)

        compact(5)
        back_up(c)
        (first,), end = place(c).glob("manifest-*"), length()
        if not CONTROL:
            c.cut_power(name)
            c.restore(name)
            c.start(name)
            c.trading()
        compact(12, end)
        say(back_up(c).err)
        compact(5)
        back_up(c)
        if CONTROL:
            check(len([*place(c).glob("manifest-*")]) == 1, "a needless backup was kept")
        elif check(first.exists(), "the backup with the lost entries was deleted"):
            copy = shutil.copytree(place(c), c.scratch / "copy")
            for later in set(copy.glob("manifest-*")) - {copy / first.name}:
                later.unlink()
            said = veil("cluster", "restore", "--dir", c.dir, "--from", copy, must=False).err
            check("The backup is whole" in said, f"the earlier backup is not whole: {said}")
            (place(c) / "kept-1").unlink()
            back_up(c)
            check(not first.exists(), "the earlier backup outlived its mark")
        return "no backup was lost"


main(scenario)
