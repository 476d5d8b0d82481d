"""The governor lists a token and removes a gateway after the last backup, and the cluster is then restored. A gateway that is removed afterwards must be cut off. In the control the backup comes after those decrees."""

from ops_site import *
from raw import Raw


def scenario():
    with fleet(gateway=3) as c:
        back_up(c)
        c.operator("list-token", "GOLD", "--decimals", 2)
        veil("cluster", "remove", "gateway-2", "--dir", c.dir)
        if CONTROL:
            back_up(c)
        lose_machines(c)
        restored = restore(c)
        if restored.code:
            raise Broken(f"the restore failed: {restored.message}")

        raw = Raw(c)
        removal = veil("cluster", "remove", "gateway-0", "--dir", c.dir)
        say("remove:", removal.json, removal.err)
        time.sleep(20)
        answer = raw.send(raw.withdrawal())
        say("20 s after its removal, gateway-0 answers", answer, c.http("gateway-0", "/ready"))
        check(answer != "receipt", "the sequencers still give receipts through the removed gateway")
        return "the removed gateway was cut off"


main(scenario)
