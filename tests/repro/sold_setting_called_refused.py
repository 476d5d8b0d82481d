"""A refused setting has had no effect. A bid is set to a new price and a longer life, so it needs a new signature, which waits behind a large order. A seller takes the whole bid at the new price meanwhile. The setting must not be reported as refused. In the control the seller comes after the setting's answer."""

from clients_common import *


def scenario():
    with cluster("1s", *SMALL) as c:
        maker, other = map(Daemon, c.funded(maker="100000 USDC 5 FEE", other="10 ETH 5 FEE"))
        bid = lambda price, expires: ask(price, "0.01", "eth", side="buy", expires=expires)
        maker.quote(ask(30000, "0.1", "btc", "BTC/USDC", "buy"), bid(1900, "60s"))
        # The large order waits for the spare funds of the bid in the halted market.
        c.operator("market", "BTC/USDC", "--halt")
        large = {
            "request_id": "large",
            "market": MARKET,
            "side": "buy",
            "amount": "95",
            "price": "1000",
        }
        waiting = maker.send("POST", "/orders", large)
        time.sleep(0.5)
        setting = maker.send("POST", "/quotes", {"request_id": "move", "set": [bid(1899, "10m")]})
        time.sleep(0.5)
        CONTROL or take(other, "sell", "0.01", 1899)
        c.operator("market", "BTC/USDC", "--resume")
        result = answer(setting).json.get("results", [{}])[0]
        CONTROL and take(other, "sell", "0.01", 1899)
        answer(waiting)
        sold = sold_at(other, 1899)
        check(
            not sold or result.get("outcome") != "refused",
            f"a setting traded all its {sold} ETH, and was reported as refused: {result.get('message')}",
        )
        return "no refused setting had traded"


main(scenario)
