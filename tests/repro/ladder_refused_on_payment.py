"""A maker has 1 ETH, is paid another, and at once sets two asks of 1 ETH in one call. Its daemon knows of the funds for either, but not for both.
A call that only shifts funds from one ask to another lacks none, and must not wait the second for a ledger that has just hung.

In the control the maker reads its balance first."""

from field_busy import *


def scenario():
    with cluster("4s", *SMALL) as c:
        payer, shop = c.funded(payer="5 ETH 1 FEE", shop="1 ETH 1 FEE")
        payer, bot = Daemon(payer), Daemon(shop)
        for held in 2, 3, 4:
            invoice = bot.post("/invoice", amount="1", asset="ETH")["file"]
            payer.post("/pay", file=invoice)
            if CONTROL:
                bot.get("/balance")
            asks = [ask(2000 + step, name=f"ask-{step}") for step in range(held)]
            refusals = bot.quote(*asks, must=False).refusals
            check(not refusals, f"with {held} ETH, one of {held} asks was refused: {refusals}")
            bot.call("DELETE", "/quotes")
        ladder = lambda *sizes: [ask(2000 + at, it, f"ask-{at}") for at, it in enumerate(sizes)]
        bot.quote(*ladder(3, 1))
        c.pause(*c.nodes("ledger"))
        started = time.monotonic()
        bot.quote(*ladder(2, 2))
        took = time.monotonic() - started
        check(took < 1, f"a call that lacked no funds took {took:.1f} s")
        return "each ladder was set whole"


main(scenario)
