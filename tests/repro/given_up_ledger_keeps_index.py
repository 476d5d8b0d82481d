"""Two of three ledger replicas are lost, and the operator trusts the third's backup and gives up the later blocks, as docs/recovery.md says. One lost machine then comes back on its own disk, which counts as empty (R20). Once it is ready, it must answer as the others do.

The control empties that disk first."""

import client
from fleet import *


def summary(c, name, batches):
    keys = c.scratch / "public" / "keys"
    keys.mkdir(parents=True, exist_ok=True)
    if not (keys / name).exists():
        (keys / name).symlink_to(c.dir / name / "keys")
    node = client.Node(keys.parent, next(it for it in c.nodes("ledger") if it["name"] == name))
    return node.call("GetSummary", client.field(1, batches))[1][0]


def url_of(c, name):
    return next(it["url"] for it in c.nodes("ledger") if it["name"] == name)


def restored(c, phrase, name, folder):
    """What a new folder finds with only that replica."""
    where = "--wallet", c.scratch / folder, "--ledger", url_of(c, name)
    made = veil("wallet", "restore", *where, stdin=phrase, must=False)
    if made.code:
        return made.message
    seen = veil("wallet", "balance", *where, must=False)
    if seen.code:
        return seen.message
    kinds = [row["kind"] for row in veil("wallet", "history", "--all", *where)["history"]]
    return f"{show(amounts(seen['balances']))} with rows {kinds}"


def scenario():
    with fleet(ledger=3, sequencer=1) as c:
        kept, emptied, back = ledgers = c.named("ledger")
        others = ["sequencer-0", "gateway-0"]
        c.stop(back)
        config = c.home(back) / "node.toml"
        # A busy ledger takes a snapshot every few blocks by default. This makes a quiet one do so too.
        config.write_text(config.read_text().replace("= 536870912", "= 4000"))
        c.start(back)
        c.back_up(kept)
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        alice("withdraw", 5, "USDC")
        c.quiet(alice)
        c.blocks(10)

        c.cut_power(*ledgers, *others)
        c.restore(kept)
        c.wipe(emptied, *others)
        c.start(kept, emptied)
        trust_disk(c, kept)
        c.ready(kept, emptied)
        c.start(*others)
        c.rebuild("--yes")
        c.trading()
        (bob,) = c.funded(bob="70 USDC 1 FEE")
        bob("withdraw", 10, "USDC")
        carol = c.wallet("carol")
        bob("faucet", 10, "ETH")
        transfer = "transfer", 3, "ETH", "--to", carol.account, "--request-id", "rent"
        bob(*transfer)
        c.quiet(bob)

        if CONTROL:
            c.wipe(back)
        c.start(back)
        batches = c.status()["batches"]["final"]
        truth = restored(c, bob.phrase, kept, "truth")
        c.ready(back)
        c.blocks(8)
        found = restored(c, bob.phrase, back, "phone")
        check(found == truth, f"a phrase restores {found} from {back}, and {truth} from {kept}")
        where = "--wallet", c.scratch / "phone", "--ledger", url_of(c, back)
        veil("wallet", *transfer, *where, must=False)
        c.blocks(5)
        paid = carol.held("ledger_balances")
        check(paid == {"ETH": 3}, f"one request id for 3 ETH has paid {show(paid)}")

        c.stop(back)
        c.start(back)
        c.ready(back)
        c.blocks(3)
        check(
            summary(c, back, batches) == summary(c, kept, batches),
            f"even after a restart, {back} gives other roots for the final batches than {kept}",
        )
        return "the returned replica answers as the others do"


main(scenario)
