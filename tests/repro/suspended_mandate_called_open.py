"""`quote` prints what is open now, and a quote that is off the book has no price. The only sequencer loses power, which suspends a mandate's order. `quote` must say that it is off the book, and must not confirm a new price. In the control the owner resumes the order first."""

from clients_common import *


def scenario():
    with cluster("1s", *SMALL) as c:
        (alice,) = c.funded(alice="10 ETH 5 FEE")
        watcher = Daemon(c.wallet("watcher"))
        id, file = mandate(alice, "sell", 10, 1900)
        bot = Quoter(c, file)
        bot.set(id, 2000, 1)
        (sequencer,) = c.nodes("sequencer")
        c.cut_power(sequencer)
        c.start(sequencer)
        until(lambda: alice.attempt("orders", id).json.get("status") == "suspended", "suspension")
        CONTROL and alice.resume_orders()
        time.sleep(5)

        def compare(when):
            agrees = within(10, lambda: bot.heard[-1]["price"] == book(watcher)["ask"])
            said, ask = bot.heard[-1]["price"], book(watcher)["ask"]
            check(agrees, f"{when}, `quote` shows a price of {said}, and the book's ask is {ask}")

        compare("after the restart")
        bot.set(id, 2010, 1)
        compare("after a new setting")
        return "`quote` said what was on the book"


main(scenario)
