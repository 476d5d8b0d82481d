"""The backup runs as an ordinary user who cannot enter one node's folder, as after a `sudo cp`. It must fail, warn, or keep that node's settings. In the control, the user can enter it. It needs root, to run the backup as `nobody`."""

from ops_site import *

NOBODY, SETTING = 65534, 'lease = "900ms"'


def scenario():
    with fleet() as c:
        config = c.dir / "sequencer-1" / "node.toml"
        config.write_text(config.read_text().replace('lease = "400ms"', SETTING))
        for path in c.scratch, c.dir, *c.dir.rglob("*"):
            os.chown(path, NOBODY, NOBODY)
        if not CONTROL:
            os.chown(config.parent, 0, 0), config.parent.chmod(0o700)
        line = [VEIL, "cluster", "backup", "--dir", c.dir, "--to", place(c)]
        done = subprocess.run(line, env=ENV, user=NOBODY, capture_output=True, text=True)
        if "sequencer-1" in done.stderr:
            return "the backup named the folder"
        if done.returncode:
            raise Broken(f"the backup failed: {done.stderr}")

        lose_machines(c)
        keep_only_keys(c)
        veil("cluster", "restore", "--dir", c.dir, "--from", place(c), "--yes")
        check(
            SETTING in config.read_text(), "the backup left a node's settings out, and said nothing"
        )
        return "the backup has the settings"


main(scenario)
