"""After a backup, a wallet withdraws, and two of three sequencers die. The next backup can save only the ledger. Its restore must keep the withdrawal, and trade.

With `fresh`, the sequencers die as soon as the withdrawal's batch is posted. In the control nothing is withdrawn."""

from ops_site import *


def scenario():
    with fleet(exchange=1, builder=1) as c:
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        c.quiet(alice)
        first = back_up(c)
        if not CONTROL:
            alice("withdraw", 10, "USDC")
        if "fresh" in sys.argv:
            until(lambda: c.status()["batches"]["included"] > first["final_batches"], "post")
        else:
            c.quiet(alice)
        c.kill(*c.named("sequencer")[:2])
        later = back_up(c, must=False)
        say(first.json, later.json, later.message)
        check(later.code and later["time"] == first["time"], "it passed for a whole backup")
        lose_machines(c)
        last = restore(c, timeout=180)
        if not check(last.code == 0, f"the restore failed: {last.message}"):
            return
        check(last["final_height"] == later["final_height"], "it gave up final blocks")
        c.trading()
        owner = alice.restored("again")
        owner("withdraw", 1, "USDC")
        c.quiet(owner)
        say(rows(owner))
        kept = len(rows(owner)) == (1 if CONTROL else 2)
        check(kept, f"the withdrawals are {rows(owner)}")
        back_up(c)
        return "the restored cluster has the later blocks, and trades"


main(scenario)
