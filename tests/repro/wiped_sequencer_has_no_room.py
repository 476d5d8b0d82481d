"""A sequencer on a disk of the size that the manual gives must recover from a lost index and from a wipe, and must
warn while it could not. Mounts a small tmpfs.
"""

import re

from fleet import *

NULLIFIERS = 4_000_000
# docs/spec/storage.md gives this for each nullifier, with the room to recover.
MANUAL_BYTES = 42
# These do not grow with the set: 32 MiB of the index's pages that are not full, the log and the snapshots.
FIXED_BYTES = 40 << 20
NAME = "sequencer-0"


def mount(*arguments):
    if subprocess.run(["mount", *arguments]).returncode:
        raise Broken("cannot mount a tmpfs")


def scenario():
    with fleet("--aged", NULLIFIERS, sequencer=1, builder=1) as c:
        config, data = c.home(NAME) / "node.toml", c.home(NAME) / "data"
        c.stop(NAME)
        # As on an old chain, the scratch files do not fit in the memory budget.
        cache = "[sequencer.cache]\n"
        config.write_text(config.read_text().replace(cache, cache + "memory_mib = 1\n"))

        def shortfall():
            metrics = c.http(NAME, "/metrics")[1]
            found = re.search(r"^veil_sequencer_recovery_shortfall\S* (\d+)", metrics, re.MULTILINE)
            return found and int(found[1])

        def recovers(damage, needs_order=False):
            c.start(NAME)
            if needs_order:
                trust_disk(c, NAME)
            has_ended = lambda: c.running[NAME].poll() is not None
            until(lambda: has_ended() or c.http(NAME, "/ready")[0] == 200, "a start", 120)
            return check(not has_ended(), f"after {damage}: {c.log(NAME).splitlines()[-1]}")

        def remove(paths):
            for path in paths:
                shutil.rmtree(path) if path.is_dir() else path.unlink()

        size = NULLIFIERS * MANUAL_BYTES + FIXED_BYTES
        mount("-t", "tmpfs", "-o", f"size={size}", "tmpfs", data)
        try:
            if not recovers("a wipe", needs_order=True):
                return None
            c.stop(NAME)
            remove([data / "cache"])
            if not recovers("the loss of its index"):
                return None
            check(within(30, lambda: shortfall() == 0), "it warns on a disk that is enough")

            (data / "filler").write_bytes(bytes(shutil.disk_usage(data).free - 2 * NULLIFIERS))
            check(within(30, shortfall), "no metric shows that it could not recover")
            check("could not recover" in c.http(NAME, "/health")[1], "`/health` does not warn")
            remove([data / "filler"])
            check(within(30, lambda: c.http(NAME, "/health")[1] == "alive\n"), "the warning stays")
        finally:
            c.running[NAME].kill()
            c.running[NAME].wait()
            subprocess.run(["umount", data])
        return "it recovered twice, and warned while it could not have"


main(scenario)
