"""A timer makes a plain backup between steps 5 and 6 of a restore, when the cluster already trades. Step 6 must still finish, and `backup --follow` must work after it. In the control that backup is not made."""

from ops_site import *


def scenario():
    with fleet() as c:
        back_up(c)
        lose_machines(c)
        line = ("cluster", "restore", "--dir", c.dir, "--from", place(c), "--yes")
        c.deploy(*(node["name"] for node in veil(*line)["nodes"]))
        c.trading()
        if not CONTROL:
            say("the backup gave", back_up(c, must=False).code)

        last = veil(*line, must=False)
        check(last.code == 0, f"step 6 fails: {last.message.splitlines()[-1:]}")
        follower = follow(c)
        until(lambda: "Following" in c.log("backup") or follower.poll(), "word of the backup")
        cause = c.log("backup").strip().split(": ")[-1]
        check(follower.poll() is None, f"`backup --follow` does not start: {cause}")
        return "the restore finished, and the backup follows"


main(scenario)
