"""O6, R4: the sequencer goes back to a young backup. No gateway restarts, but the one that passed on the last receipt is paused
meanwhile. A rival spend gets a receipt at the other, and the loss goes unnoticed even once the first is back.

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
        action = until(raw.withdraw, "receipt")
        c.kill("sequencer-0")
        if not CONTROL:
            c.signal(signal.SIGSTOP, "gateway-0")
        c.restore("sequencer-0")
        c.start("sequencer-0")
        c.blocks(2)
        raw.gateway = second
        rival = within(15 if CONTROL else 120, raw.withdraw, 1)
        c.signal(signal.SIGCONT, "gateway-0")
        c.blocks(8)
        raw.gateway = first
        status = {key: it for key, it in c.status().items() if key != "nodes"}
        again = raw.send(action, resend=True)
        check(
            not rival,
            f"two spends of one note have receipts; the first's resend gets {again}, and the status is {status}",
        )
        return f"no rival receipt, and the status is {status}"


main(scenario)
