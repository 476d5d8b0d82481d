"""The disk of a backup's place is unmounted under `backup --follow`. The backup must then report trouble, and not start anew under the empty mount point. It needs root."""

import re

from field_s3 import *

CONTROL = "control" in sys.argv[1:]


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        disk, point, monitor = c.scratch / "disk", c.scratch / "mnt", free_address()
        disk.mkdir(), point.mkdir()
        subprocess.run(["mount", "--bind", disk, point], check=True)
        try:
            follower = follow(c, point / "venue", "--monitor", monitor)
            time.sleep(5)
            if not CONTROL:
                subprocess.run(["umount", "--lazy", point], check=True)
            time.sleep(30)
            answers = []
            for path in "/ready", "/metrics":
                link = http.client.HTTPConnection(monitor, timeout=10)
                link.request("GET", path)
                reply = link.getresponse()
                answers.append((reply.status, reply.read().decode()))
            age = float(
                re.search(r"^veil_backup_age_seconds\S* (\S+)", answers[1][1], re.MULTILINE)[1]
            )
            follower.kill(), follower.wait()
        finally:
            subprocess.run(["umount", "--lazy", point], capture_output=True)
        real_age = time.time() - max(
            it.stat().st_mtime for it in (disk / "venue").glob("manifest-*")
        )
        print(follower.log.read_text())
        check(
            real_age < 20 or (answers[0][0] != 200 and age > 20),
            f"the backup on the disk is {real_age:.0f} s old, but /ready is {answers[0][0]} and veil_backup_age_seconds is {age:.0f}; "
            f"{len(list(point.glob('venue/*')))} files were written under the bare mount point",
        )
        return "the backup's age was reported truly"


main(scenario)
