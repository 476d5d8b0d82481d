"""A sequencer is restarted, and its disk has less room than its snapshot takes. It must start none, go on running, and take one once there is room.

In the control the disk has room. Needs root, for the small disk.
"""

from faulty import private_mounts, sh
from fleet import *

# A quiet sequencer takes a snapshot every ten blocks, until its log has no settled batch.
BLOCKS = 25


def leave_free(data, free_bytes):
    disk = os.statvfs(data)
    used = (disk.f_blocks - disk.f_bfree) * disk.f_frsize
    sh("mount", "-o", f"remount,size={used + free_bytes}", data)


def scenario():
    with fleet(builder=1) as c:
        name = next(it for it in c.named("sequencer") if it != c.leader("sequencer")["name"])
        data = c.home(name) / "data"
        c.stop(name)
        aside = data.rename(data.with_name("aside"))
        data.mkdir()
        sh("mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", data)
        try:
            sh("cp", "-a", f"{aside}/.", data)
            c.start(name)
            c.ready(name)
            flags = "--rate", 10, "--traders", 12_000, "--seconds", 1
            veil("load", "--cluster", c.dir, "--out", c.scratch / "load", *flags, timeout=300)
            snapshot = lambda: {
                path: path.stat().st_size for path in data.rglob("snapshots/*/live")
            }
            earlier = snapshot()
            until(lambda: snapshot().keys().isdisjoint(earlier), "snapshot", 60, 0.5)

            c.kill(name)
            c.start(name)
            c.ready(name)
            ((live, size),) = snapshot().items()
            if size < 400_000:
                raise Broken(f"the snapshot has only {size} bytes of notes")
            if not CONTROL:
                leave_free(data, size * 3 // 4)
            c.blocks(BLOCKS)
            code, state = c.http(name, "/ready")
            check(code == 200, f"with {size * 3 // 4} bytes free, {name} is {state.strip()}")

            leave_free(data, 4 << 30)
            until(lambda: not live.exists(), "snapshot once there is room", 60, 0.5)
            return "the sequencer kept running, and took its snapshot when it had room"
        finally:
            subprocess.run(["umount", "--lazy", data])


private_mounts()
main(scenario)
