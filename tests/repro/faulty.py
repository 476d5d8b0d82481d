"""Wrong clocks and small disks for single nodes and wallets. Needs libfaketime, and root for the disks."""

import glob
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def page(node, path, seconds=2):
    try:
        with urllib.request.urlopen(node["monitor"] + path, timeout=seconds) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError as error:
        return 0, str(error)


def named(c, name):
    return next(node for node in c.status()["nodes"] if node["name"] == name)


def stop(c, node):
    veil("cluster", "stop", "--dir", c.dir, node["name"])


def start(c, node, env=None):
    veil("cluster", "start", "--dir", c.dir, node["name"], env=env)
    until(lambda: page(node, "ready")[0] == 200, f"ready {node['name']}", 60, 0.2)


def make_lead(c, name):
    """Restarts whoever leads until `name` does."""
    role = named(c, name)["role"]
    for _ in range(12):
        if (leader := c.leader(role))["name"] == name:
            return leader
        stop(c, leader)
        c.leader(role)
        start(c, leader)
    raise Broken(f"{name} never came to lead")


class Clock:
    """The time of day of the nodes that are started with `env`. Their monotonic clocks stay true."""

    def __init__(self, c):
        self.cluster, self.file = c, c.scratch / f"clock-{uuid.uuid4().hex[:6]}"
        self.file.write_text("+0\n")
        library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or sys.exit(
            "FAIL (setup): needs libfaketime"
        )
        self.env = {
            "LD_PRELOAD": library[0],
            "FAKETIME_TIMESTAMP_FILE": str(self.file),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_DISABLE_SHM": "1",
        }

    def set(self, seconds):
        draft = self.file.with_suffix(".new")
        draft.write_text(f"{seconds:+d}\n")
        draft.rename(self.file)
        time.sleep(2.5)

    def impose(self, seconds):
        """Sets it, and tells the replicas that it is right, as they follow no step by themselves."""
        self.set(seconds)
        forget_time(self.cluster)
        time.sleep(1.5)


def forget_time(c, name=""):
    """Erases the notes by which replicas keep their time of day, as a reboot would."""
    for note in Path("/dev/shm").glob("veil-clock-" + "?" * 32):
        with suppress(OSError):
            if str(c.dir / name) in note.read_text():
                note.unlink()


def run_ahead(c, seconds):
    """Reboots every replica with a clock that is so far ahead, and returns that clock."""
    clock, replicas = Clock(c), c.nodes("ledger") + c.nodes("sequencer")
    c.cut_power(*replicas)
    forget_time(c)
    clock.set(seconds)
    with ThreadPoolExecutor(len(replicas)) as pool:
        list(pool.map(lambda node: start(c, node, clock.env), replicas))
    c.accepting()
    return clock


def sh(*args):
    done = subprocess.run([*map(str, args)], capture_output=True, text=True)
    if done.returncode:
        raise Broken(f"{args[0]}: {done.stderr.strip()[-200:]}")


def private_mounts():
    """Runs this script again with mounts of its own, which go when it and its children have ended."""
    if not os.environ.get("HAS_PRIVATE_MOUNTS"):
        os.execvpe(
            "unshare",
            ["unshare", "--mount", sys.executable, *sys.argv],
            os.environ | {"HAS_PRIVATE_MOUNTS": "1"},
        )


class Disk:
    """Moves the folder `path` onto a file system of its own, under the same name."""

    def __init__(self, path, mib, ext4=False, image=None):
        self.path, self.frozen = path, False
        aside = path.with_name(path.name + ".aside")
        path.rename(aside)
        path.mkdir()
        if ext4:
            self.image = image = image or path.with_name(path.name + ".img")
            sh("truncate", "-s", f"{mib}M", image)
            sh(
                "mkfs.ext4",
                "-q",
                "-b",
                4096,
                "-m",
                0,
                "-J",
                "size=8",
                "-E",
                "lazy_itable_init=0",
                "-N",
                4096,
                image,
            )
            sh("mount", "-o", "loop", image, path)
        else:
            sh("mount", "-t", "tmpfs", "-o", f"size={mib}m", "tmpfs", path)
        sh("cp", "-a", f"{aside}/.", path)
        shutil.rmtree(aside)

    def fill(self, leave=0):
        assert os.path.ismount(self.path)
        free = os.statvfs(self.path)
        with open(self.path / "filler", "wb", buffering=0) as file:
            try:
                os.posix_fallocate(
                    file.fileno(), 0, max(1, free.f_bavail * free.f_frsize - leave - 65536)
                )
                file.seek(0, 2)
                file.writelines(bytes(4096) for _ in range(0 if leave else 1000))
            except OSError:
                pass

    def free(self):
        (self.path / "filler").unlink()

    def freeze(self):
        assert os.path.ismount(self.path)
        sh("fsfreeze", "--freeze", self.path)
        self.frozen = True

    def thaw(self):
        if self.frozen:
            sh("fsfreeze", "--unfreeze", self.path)
        self.frozen = False

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.thaw()
        for child in getattr(self, "users", list)():
            child()
        subprocess.run(["umount", "--lazy", self.path])
