"""Two copies of the cluster's directory add exchanges while the sequencer is down. The first publishes its one, and the sequencer then starts on a folder from the second, which added two. The first's exchange must stay. In the control the second copy is made after the first's change, and its exchanges must be added."""

from fleet import *


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        copy = c.scratch / "copy"
        c.stop("sequencer-0")
        shutil.copytree(c.dir, copy)
        (first,) = c.add(exchange=1)
        if CONTROL:
            shutil.copytree(c.dir, copy, dirs_exist_ok=True)
        for _ in range(2):
            veil("cluster", "add", "--dir", copy, "--hosts", c.hosts_file(exchange=1))
        c.start("sequencer-0")
        c.accepting()
        veil("cluster", "publish", "--dir", c.dir)
        c.ready(first)

        c.stop("sequencer-0")
        for file in (copy / "sequencer-0").glob("exchanges*"):
            shutil.copy(file, c.home("sequencer-0"))
        c.start("sequencer-0")
        c.accepting()
        c.blocks(2)
        is_current = lambda dir: not veil("cluster", "publish", "--dir", dir, must=False).code
        found = [is_current(c.dir), is_current(copy)]
        check(found == [not CONTROL, CONTROL], f"the first and second copy are current: {found}")
        return "the log kept every exchange that it had"


main(scenario)
