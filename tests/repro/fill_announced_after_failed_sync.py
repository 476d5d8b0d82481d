"""A served wallet retries a sync that failed, takes the second answer for success, and announces a fill that is not on its disk."""

from faulty import *
from lib import signal_child


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="50 ETH 5 FEE", taker="100000 USDC 5 FEE")
        (c.scratch / "pool").mkdir()
        # The wallet is on a thin volume. Its writes fail for real while the pool beneath is full.
        with Disk(c.scratch / "pool", 96) as pool:
            with Disk(maker.dir, 64, ext4=True, image=pool.path / "volume") as volume:
                sh(
                    "fallocate", "-l", "10M", volume.image
                )  # The journal and the inodes have their room.
                sh("fstrim", volume.path)
                daemon = Daemon(maker)
                feed = Feed(daemon)
                daemon.quote(ask(2000, 3))
                time.sleep(2)
                if not CONTROL:
                    signal_child(daemon.child, signal.SIGSTOP)
                    sh("sync", "--file-system", volume.path)
                    sh("fstrim", volume.path)
                    pool.fill()
                    daemon.child.send_signal(signal.SIGCONT)
                taker("buy", 1, "ETH/USDC", "--price", 2000, "--ioc")
                time.sleep(3)
                if not CONTROL:
                    pool.free()
                if not within(10, lambda: feed.of("fill")):
                    check(not CONTROL, "(setup) no fill")
                    return "no fill was announced"
                time.sleep(3)
                print("the daemon said:", daemon.log.read_text()[-300:])
                daemon.child.terminate()
                daemon.child.wait()
                record = maker.desk_log()
                cached = record.read_bytes()
                sh("umount", volume.path)  # As a reboot does, this empties the page cache.
                sh("mount", "-o", "loop", volume.image, volume.path)
                stored = record.read_bytes()
                print(
                    f"announced {len(feed.of('fill'))}; cached {len(cached)} bytes, stored {len(stored)} of which {len(stored.strip(bytes(1)))} are not zeros"
                )
                check(
                    stored == cached,
                    "fill 1 was announced, and after a clean stop and a remount its record is not on the disk",
                )
        return "the announced fill was on the disk"


private_mounts()
main(scenario)
