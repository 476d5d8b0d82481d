"""One member of an exchange hangs and misses a cancel. The other two then go back to `cp -a` backups, and it wakes.
The gateway has heard from the exchange throughout, so the cancel must hold. In the control the hung member is restarted instead."""

from fleet import *


def scenario():
    with fleet(sequencer=1, exchange=3) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        c.quiet()
        order = maker("sell", 1, "ETH/USDC", "--price", 2000)["id"]
        hung, *others = c.named("exchange")
        for name in others:
            c.back_up(name), time.sleep(2)
        c.signal(signal.SIGSTOP, hung)
        time.sleep(8)
        until(lambda: maker.attempt("cancel", order, "--request-id", "end").code == 0, "cancel")
        time.sleep(3)
        c.kill(*others)
        for name in others:
            c.restore(name)
        if CONTROL:
            c.kill(hung), c.start(hung)
        else:
            c.signal(signal.SIGCONT, hung)
            time.sleep(2)
        c.start(*others), c.ready(hung, *others), c.trading()
        book = until(lambda: not (it := taker.attempt("book", "ETH/USDC")).code and it, "book")
        check(not book["ask"], "the cancelled order came back")
        return "the cancel held"


main(scenario)
