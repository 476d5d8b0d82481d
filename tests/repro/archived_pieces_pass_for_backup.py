"""A bucket archives a backup's pieces, so that it lists them but gives none. The next backup that succeeds must be one that can be restored. In the control nothing is archived."""

from ops_s3 import *


class FirstBackup:
    def __contains__(self, name):
        return name.startswith("piece-1-")


def scenario():
    with fleet(sequencer=1) as c:
        link, bucket = Uplink(start_s3(c)), "s3://backups/venue"
        env = settings(link.port)
        back_up(c, to=bucket, env=env)
        if not CONTROL:
            link.archived = FirstBackup()
        say(back_up(c, to=bucket, env=env).err)
        said = veil("cluster", "restore", "--dir", c.dir, "--from", bucket, env=env, must=False)
        check("The backup is whole" in said.err, f"it cannot be restored: {said.message[-120:]}")
        return "the backup is whole"


main(scenario)
