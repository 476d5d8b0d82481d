"""A transfer and a deposit with request ids wait for a block when the cluster is backed up. After the restore their nonces are below the floor. Their own folders and others repeat them at once, and each must be paid exactly once. A new id and a new account must work too.

The control restores nothing."""

import client
from ops_site import *


def scenario():
    with fleet(block_time="500ms", sequencer=1) as c:
        payer, saver, payee = map(c.wallet, ("payer", "saver", "payee"))
        transfer = ("transfer", 100, "USDC", "--to", payee.account, "--request-id")
        requests = {
            payer: (*transfer, "bill"),
            saver: ("deposit", 100, "USDC", "--request-id", "in"),
        }
        for wallet in requests:
            wallet("faucet", 500, "USDC", "--wait")
        twins = {it.restored(f"{it.dir.name}-twin"): requests[it] for it in requests}
        c.stall(True)
        for wallet, request in requests.items():
            child = wallet.spawn(*request, "--wait")
            until(lambda w=wallet: next_nonce(c, w) == 2, f"waiting {request[0]}")
            child.kill(), child.wait()
        back_up(c)
        if CONTROL:
            c.stall(False)
        else:
            lose_machines(c)
            with meanwhile(
                lambda: veil("ledger", "set", "--stalled", "false", "--cluster", c.dir, must=False)
            ):
                if (restored := restore(c)).code:
                    raise Broken(f"no restore: {restored.message}")

        folders = requests | twins
        for child in [wallet.spawn(*request, "--wait") for wallet, request in folders.items()]:
            finish(child)
        for wallet, request in folders.items():
            told = wallet.attempt(*request, "--wait")
            check(not told.code, f"{wallet.dir.name} was told: {told.message}")
        payer(*transfer, "next-bill", "--wait")
        c.operator("bond", 1)
        left = [wallet.held("ledger_balances").get("USDC") for wallet in (payer, saver, payee)]
        check(
            left == [300, 400, 200],
            f"the payer, the saver and the payee have {left} USDC on the ledger",
        )
        return "each request was paid once"


def next_nonce(c, wallet):
    keys = c.scratch / "public" / "keys"
    if not keys.exists():
        keys.mkdir(parents=True)
        (keys / "ledger-0").symlink_to(c.dir / "ledger-0" / "keys")
    asked = client.field(
        1, client.item_list([bytes.fromhex(veil("account", wallet.account)["key"])])
    )
    answer = client.Node(keys.parent, c.nodes("ledger")[0]).call("GetAccounts", asked)
    return int.from_bytes(answer[1][0][4:12], "little")


main(scenario)
