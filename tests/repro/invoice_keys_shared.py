"""Two folders of a phrase issue more invoices than it has keys, and some expire. No two invoices may share a key."""

from books import *

KEYS = 64
# The version, chain id, asset, amount, allowance, expiry and timing come before the nullifier.
NULLIFIER_AT = 1 + 32 + 2 + 8 + 4 + 4 + 9 + 16


def issue(daemon, **terms):
    """The nullifier of a new invoice, or None if the wallet refuses to issue one."""
    result = daemon.post("/invoice", must=False, amount="1", asset="USDC", **terms)
    if result.code:
        return None
    return bytes.fromhex(result["file"]["invoice"])[NULLIFIER_AT : NULLIFIER_AT + 28]


def scenario():
    with cluster("500ms", "--exchanges", 0, "--sequencers", 1) as c:
        (shop,) = c.funded(shop="1 FEE")
        first, second = Daemon(shop), Daemon(shop.restored("second"))
        brief = {until(lambda: issue(first, expires="1s"), "an invoice") for _ in range(2)}
        lasting = {until(lambda: issue(first), "an invoice") for _ in range(KEYS - 2)}
        others = {until(lambda: issue(second), "an invoice", 180, 1) for _ in range(2)}
        check(not lasting & others, "two folders have open invoices under one key")
        later = until(lambda: issue(first), "a free key", seconds=180, pause=1)
        check(not brief & {later, *others}, "an expired invoice names the note of a later one")
        check(len({*brief, *lasting, *others, later}) == KEYS + 3, "some invoices share a key")
        return "each invoice has a key of its own"


main(scenario)
