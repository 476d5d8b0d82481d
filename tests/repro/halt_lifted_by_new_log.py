"""A market is halted and has a lot. An added exchange, and one that has lost its data or its machine, must keep both."""

from fleet import *


def scenario():
    with fleet(exchange=1, sequencer=1) as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        c.operator("market", "ETH/USDC", "--halt", "--lot", "0.5")

        def holds(name, after):
            c.ready(name)
            c.trading()

            def verdict():
                sale = alice.attempt("sell", 1, "ETH/USDC", "--price", 200, "--exchange", name)
                return (not sale.code or "halt" in sale.message) and sale

            sale = until(verdict, "an answer to the order", 120, 1)
            check(sale.code, f"{after} took an order in a halted market")
            lot = c.operator("market", "ETH/USDC", "--exchange", name)["lot"]
            check(lot == "0.5", f"{after} has the lot {lot}")

        holds(*c.add(exchange=1), "an added exchange")
        saved = (c.dir / "exchange-0/keys/market-rules").read_bytes()
        own = c.home("exchange-0") / "keys/market-rules"
        until(lambda: own.exists() and own.read_bytes() == saved, "a copy")
        c.kill("exchange-0")
        c.wipe("exchange-0")
        c.start("exchange-0")
        holds("exchange-0", "an emptied exchange")
        c.kill("exchange-0")
        shutil.rmtree(c.home("exchange-0"))
        c.deploy("exchange-0")
        holds("exchange-0", "an exchange on a new machine")

        c.operator("market", "ETH/USDC", "--resume")
        c.kill("exchange-0")
        c.start("exchange-0")
        c.ready("exchange-0")
        check(not c.operator("market", "ETH/USDC")["halted"], "a restart brought the halt back")
        return "the rules outlived each new log"


main(scenario)
