"""One sequencer is down, a second loses its disk, and the third hangs. The operator trusts the first one's disk. The third then wakes without a restart. Its data must count as empty (R20), so it must become ready, and a later receipt must settle whoever leads (B2, R1).

With `late`, it wakes only once trading has resumed. The control restarts the third instead of waking it."""

from fleet import *


def scenario():
    with fleet(builder=1, block_time="2s") as c:
        alice, bob = c.funded(alice="100 USDC 1 FEE", bob="100 USDC 1 FEE")
        c.quiet(alice, bob)
        kept, emptied, hung = c.named("sequencer")
        c.cut_power(kept)
        c.trading()
        alice("withdraw", 10, "USDC")
        c.signal(signal.SIGSTOP, hung)
        c.cut_power(emptied)
        c.wipe(emptied)
        c.start(kept, emptied)
        trust_disk(c, kept)
        c.ready(kept, emptied)
        if "late" in sys.argv[1:]:
            c.trading()
        if CONTROL:
            c.kill(hung)
            c.start(hung)
        else:
            c.signal(signal.SIGCONT, hung)
        if not within(90, lambda: c.status().get("trading")):
            say("the withdrawal that was given up:", rows(alice))
            return check(False, f"90 s after it woke, trades are refused: {c.status()['refusing']}")
        is_ready = within(20, lambda: c.http(hung, "/ready")[0] == 200)
        check(is_ready, f"{hung} does not become ready: {c.http(hung, '/ready')[1]}")

        (receipt,) = bob("withdraw", 20, "USDC")["receipts"]
        for _ in range(12):
            if (leader := c.leader("sequencer")["name"]) == hung:
                break
            c.kill(leader)
            time.sleep(0.5)
            c.start(leader)
            time.sleep(1)
        else:
            raise Broken(f"{hung} never came to lead")
        refusing = c.status()["refusing"] or ""
        check("cluster rebuild" not in refusing, f"it took the lead, and: {refusing}")
        status = lambda: veil("receipt", "--cluster", c.dir, receipt, must=False).json.get("status")
        within(110, lambda: status() in (*SETTLED, "broken"), 1)
        check(status() in SETTLED, f"a receipt from after `trust-disk` is {status()}")
        return "the woken sequencer took the group's state"


main(scenario)
