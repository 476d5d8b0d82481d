"""One exchange must not learn the key under which a trader is known at another."""

from relaying import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1, "--exchanges", 2) as c:
        (alice,) = c.funded(alice="5 ETH 1 FEE")
        exchanges = [Relay(c, node) for node in c.nodes("exchange")]
        for exchange in exchanges:
            alice.attempt("sell", 1, "ETH/USDC", "--price", 2000, *exchange.flags)
        first, second = (set(exchange.traders) for exchange in exchanges)
        if not first or not second:
            raise Broken("the wallet did not sign in")
        check(not first & second, "the second exchange learned the trader's key at the first")
        return "each exchange sees a key of its own"


main(scenario)
