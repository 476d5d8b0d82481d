"""Two ledger replicas are added to a lone one. One has not started, so the other has no vote. That one's disk is short of its reserve. A replica with no vote must hold up no trade, and no owner's transaction.

With `three`, the group has three voters, of which one is down. The control leaves the new disk free. Needs root."""

from faulty import Disk, private_mounts
from fleet import *

SIZE = 3 if "three" in sys.argv else 1


def scenario():
    with fleet(ledger=SIZE, sequencer=1) as c:
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        public = Cluster(c.scratch / "public", ())
        public.dir.mkdir(parents=True)
        shutil.copy(c.dir / "cluster.toml", public.dir)
        alice.cluster = public
        added = veil("cluster", "add", "--dir", c.dir, "--hosts", c.hosts_file(ledger=2))
        new = added["nodes"][0]["name"]
        shutil.copytree(c.dir / new, c.home(new))
        with Disk(c.home(new) / "data", 400) as disk:
            if not CONTROL:
                disk.fill(leave=20 << 20)
            c.start(new)
            until(lambda: "a vote" in c.http(new, "/ready")[1], f"{new} waiting for its vote")
            if SIZE == 3:
                c.kill("ledger-2")
            c.blocks(6)
            voters = c.nodes("ledger")[0]["voters"]
            check(voters == SIZE, f"(setup) the group has {voters} voters")
            is_trading = within(20, lambda: c.status()["trading"])
            check(
                is_trading, f"{new} has no vote, and trades are refused: {c.status()['refusing']}"
            )
            for command in ("withdraw", 1, "USDC"), ("faucet", 1, "USDC"):
                result = alice.attempt(*command, timeout=200)
                say(command[0], result.code)
                check(
                    not result.code, f"`{command[0]}` gave {result.code}: {result.message[-200:]}"
                )
            c.kill(new)
        c.trading()
        return "a replica with no vote held nothing up"


private_mounts()
main(scenario)
