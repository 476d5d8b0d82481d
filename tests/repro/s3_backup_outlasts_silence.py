"""An S3 server stores one large piece, and later the manifest, and never answers either put. The backup must neither stall nor call itself failed. The control has every put answered."""

from ops_s3 import *

# Each of the two silences is given up on after 30 s and a little more.
PATIENCE_S = 150


def scenario():
    with fleet("--aged", 40_000) as c:
        link = Uplink(start_s3(c))
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        alice("withdraw", 10, "USDC")
        until(lambda: back_up(c)["total_bytes"] > 1e6, "snapshot with the old nullifiers", 90, 2)
        if not CONTROL:
            link.hung_answers, link.lost_answers, link.loss = 1, 1, "hung"
        place, env = "s3://backups/venue", settings(link.port)
        try:
            result = back_up(c, to=place, env=env, must=False, timeout=PATIENCE_S)
        except subprocess.TimeoutExpired:
            return check(False, f"the backup had not ended after {PATIENCE_S} s")
        check(not link.hung_answers and not link.lost_answers, "(setup) a put was not silenced")
        check(not result.code, f"a backup that was stored says: {result.message[-200:]}")
        said = veil("cluster", "restore", "--dir", c.dir, "--from", place, env=env, must=False)
        check("The backup is whole" in said.err, f"its check says: {said.err[:200]}")
        return "the backup went on after both silences"


main(scenario)
