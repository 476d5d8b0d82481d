"""`raise-formats` has raised the level, and was interrupted before it gave the local maker its program. A rerun must do that."""

from fleet import *


def scenario():
    with cluster("1s", "--maker", "--sequencers", 1, "--exchange-members", 1) as c:
        # A new cluster is at the newest level, and its maker runs another program than this copy.
        later = shutil.copy(lib.VEIL, c.scratch / "later-veil")
        first = lib.VEIL
        use(later)
        veil("cluster", "raise-formats", "--dir", c.dir, "--yes")
        use(first)
        (pid,) = (int(it.read_text().split()[0]) for it in (c.dir / "maker").glob("*pid"))
        program = Path(f"/proc/{pid}/exe").resolve().name
        check(program == "later-veil", "the maker still runs the earlier program")
        return "the rerun restarted the maker"


main(scenario)
