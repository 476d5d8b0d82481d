"""An exchange keeps all that passes it. A first order, resting or immediate, must show none of its deposit's amounts, and the immediate one must need no move.
After an order that has not traded, the exchange must not recognize another device's withdrawal."""

from patient import *
from relaying import *

BTC, USDC = "3.14159265", "2718.281828"


def recognizes(seen, receipt):
    """Whether it has seen the name of a note that the receipt's action spends."""
    names = {message[at : at + 32] for message in seen for at in range(len(message))}
    return any(hashed("veil/nullifier", name)[:28].hex() in receipt for name in names)


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker, laptop = c.funded(
            maker=f"5 ETH {BTC} BTC 1 FEE", taker=f"{USDC} USDC 1 FEE", laptop="2 ETH 1 FEE"
        )
        relay, seen = Relay(c), []
        relay.up = relay.down = lambda message: seen.append(message) or [message]
        steadily(maker, "sell", 1, "ETH/USDC", "--price", 2000, *relay.flags)
        bought = steadily(taker, "buy", 1, "ETH/USDC", "--price", 2000, "--ioc", *relay.flags)
        if bought["filled"] != "1" or not recognizes(seen, bought["fills"][0]["receipt"]):
            raise Broken("no trade passed the relay")
        for amount in BTC, USDC:
            units = uint(int(amount.replace(".", "")), 64)
            check(all(units not in message for message in seen), f"the exchange saw {amount}")
        check(not bought["moves"], "the deposit was moved before its first trade")

        steadily(laptop, "sell", 1, "ETH/USDC", "--price", 9000, "--ioc", *relay.flags)
        withdrawn = steadily(laptop.restored("phone"), "withdraw", 1, "ETH")
        is_known = recognizes(seen, withdrawn["receipts"][-1])
        check(not is_known, "the exchange knows the withdrawal")
        return "the exchange saw no deposit"


main(scenario)
