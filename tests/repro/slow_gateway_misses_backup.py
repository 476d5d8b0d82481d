"""O6, R4: the sequencer goes back to a young backup. No gateway restarts, but the one that passed on the last receipt is paused
meanwhile. A rival spend must get no receipt at the other, which must go on alone once the operator has given the first up.

With `control` no gateway is paused.
"""

from raw import *


def scenario():
    with fleet(sequencer=1, gateway=2) as c:
        raw = Raw(c)
        first = raw.gateway
        (c.scratch / "public" / "keys" / "gateway-1").symlink_to(c.dir / "gateway-1" / "keys")
        second = client.Node(c.scratch / "public", c.nodes("gateway")[1])
        # Or the deposits' batch could settle after the backup, and show the loss.
        until(lambda: c.status()["batches"]["final"], "a final batch")
        c.quiet()
        c.back_up("sequencer-0")
        c.trading()
        until(raw.withdraw, "receipt")
        # Once the other has had an answer too, no message to it is still on its way.
        raw.gateway = second
        until(lambda: raw.send(raw.withdrawal()) == "Spent", "refusal of a rival")
        c.cut_power("sequencer-0")
        if not CONTROL:
            c.signal(signal.SIGSTOP, "gateway-0")
        c.restore("sequencer-0")
        c.start("sequencer-0")

        def outcome():
            if raw.send(raw.withdrawal()) == "receipt":
                return "receipt"
            return "older than" in (c.status()["refusing"] or "")

        if not check(
            until(outcome, "word on the backup", 150, 0.5) != "receipt"
            and not within(5, lambda: outcome() == "receipt"),
            "two spends of one note have receipts",
        ):
            return None
        check(c.rebuild("--yes", timeout=200).json.get("rebuilt"), "the rebuild failed")
        until(lambda: raw.withdraw(1), "a receipt after the rebuild")
        c.signal(signal.SIGCONT, "gateway-0")
        raw.gateway = first
        until(lambda: raw.send(raw.withdrawal(1)) == "Spent", "answer through the first gateway")
        c.blocks(2)
        check("older than" not in (c.status()["refusing"] or ""), "a given-up receipt still counts")
        return "the backup was noticed, and one gateway was enough"


main(scenario)
