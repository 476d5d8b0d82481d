"""One sector of the only builder's note tree can no longer be read. The builder must fetch those notes again, and trades must be refused while nothing settles. It starts again from the ledger for ever, and each start opens admission for a moment.

In the control the same sector reads as zeros, which the builder mends. Needs `cc`, and files in memory: a preloaded library fails the reads, until the sector is written or cut off.
"""

from fleet import *

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* The file that BAD_SECTOR links to has a bad first sector, for as long as that link exists. */
static int is_bad(int fd, off64_t offset) {
    struct stat own, bad;
    return offset < 512 && !stat(getenv("BAD_SECTOR"), &bad) && !fstat(fd, &own)
        && own.st_ino == bad.st_ino && own.st_dev == bad.st_dev;
}
ssize_t pread64(int fd, void *into, size_t size, off64_t offset) {
    if (size && is_bad(fd, offset)) return errno = EIO, -1;
    return syscall(SYS_pread64, fd, into, size, offset);
}
ssize_t pwrite64(int fd, const void *from, size_t size, off64_t offset) {
    if (size && is_bad(fd, offset)) unlink(getenv("BAD_SECTOR"));
    return syscall(SYS_pwrite64, fd, from, size, offset);
}
int ftruncate64(int fd, off64_t size) {
    if (is_bad(fd, size)) unlink(getenv("BAD_SECTOR"));
    return syscall(SYS_ftruncate, fd, size);
}
"""
WATCHED_S = 62
# Admission closes when the oldest batch is 22 blocks old. The rest allows for a busy machine.
CLOSED_AFTER_S = 30


def scenario():
    with fleet(sequencer=1, builder=1) as c:
        source, library, link = (c.scratch / it for it in ("shim.c", "shim.so", "bad-sector"))
        source.write_text(SHIM)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
        c.stop("builder-0")
        c.start("builder-0", env={"LD_PRELOAD": str(library), "BAD_SECTOR": str(link)})
        (alice,) = c.funded(alice="5 ETH 1 FEE")

        out = c.scratch / "load"
        flags = "--rate", 20, "--traders", 300, "--seconds", WATCHED_S + 20
        load = subprocess.Popen(
            [*map(str, (VEIL, "--json", "load", "--cluster", c.dir, "--out", out, *flags))],
            env=ENV,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        c.children.append(load)
        until((out / "started").exists, "first trade", 90)
        c.settle(alice)
        until(lambda: c.status()["batches"]["final"], "final batch")

        notes = c.home("builder-0") / "data/nullifiers/notes-0"
        if CONTROL:
            with open(notes, "r+b") as file:
                file.write(bytes(512))
        else:
            link.symlink_to(notes)
        # Her note is the first of the tree.
        until(lambda: not alice.attempt("withdraw", 1, "ETH").code, "withdrawal", 20, 1)
        damaged_at = time.time()
        time.sleep(damaged_at + WATCHED_S - time.time())
        starts = c.log("builder-0").count("starts again from the ledger")
        if not starts:
            raise Broken("the builder never read the sector")
        batches = c.status()["batches"]
        say(f"the builder started again {starts} times", batches)
        check(
            not link.is_symlink(),
            f"after {WATCHED_S} blocks the builder has not mended the sector, and has started again {starts} times",
        )
        link.unlink(missing_ok=True)

        load.wait(90)
        summary = json.loads((out / "summary.json").read_text())
        say({key: summary[key] for key in ("receipted", "refused", "late", "refusal_reasons")})
        zero = int((out / "started").read_text()) / 1000 - damaged_at
        rows = map(json.loads, (out / "history.jsonl").read_text().splitlines())
        unsettled = [
            zero + it["answered_ms"] / 1000
            for it in rows
            if it["receipt"] and zero + it["final_ms"] / 1000 > WATCHED_S
        ]
        given = [at for at in unsettled if CLOSED_AFTER_S < at < WATCHED_S]
        check(
            not given or min(unsettled) > CLOSED_AFTER_S,
            f"{len(given)} trades got receipts {min(given, default=0):.0f} to {max(given, default=0):.0f} blocks "
            "after the damage, while nothing settled",
        )
        check(not summary["late"], f"{summary['late']} receipts were late")
        return "the builder mended its tree, and no receipt was late"


main(scenario)
