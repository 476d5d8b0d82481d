"""The sequencer goes back to a young backup, and the only gateway restarts with it. A rival spend must get no receipt.
A gateway whose file has a receipt from beyond the ledger's head must still show later ones.
"""

from raw import *

# A receipt has a version byte, and then its batch and its index.
DEADLINE = slice(13, 17)


def scenario():
    with fleet(sequencer=1) as c:
        raw, file = Raw(c), c.home("gateway-0") / "keys" / "last-receipt"
        saved = lambda: file.read_bytes() if file.exists() else b""
        until(lambda: raw.withdraw(1), "a first receipt")
        if within(10, saved):
            c.kill("gateway-0")
            ahead = bytearray(saved())
            ahead[DEADLINE] = (10**6).to_bytes(4, "little")
            file.write_bytes(ahead)
            c.start("gateway-0")
            check(within(30, lambda: saved() != ahead), "it keeps a receipt from beyond the ledger")

        until(lambda: c.status()["batches"]["final"], "a final batch")
        c.quiet()
        c.back_up("sequencer-0")
        c.trading()
        before = saved()
        until(raw.withdraw, "a receipt")
        # Or a builder's batch or the ledger's could show the loss.
        c.cut_power("sequencer-0")
        within(10, lambda: saved() != before)
        c.kill("gateway-0")
        c.restore("sequencer-0")
        c.start("sequencer-0", "gateway-0")

        def outcome():
            if raw.send(raw.withdrawal()) == "receipt":
                return "receipt"
            return "older than" in (c.status()["refusing"] or "")

        word = until(outcome, "word on the backup", 150, 0.5)
        check(word != "receipt", "two spends of one note have receipts")
        return "the backup was noticed"


main(scenario)
