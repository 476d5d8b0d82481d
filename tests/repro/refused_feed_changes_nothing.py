"""A feed with cancel on disconnect waits, and is then refused, as an order stands in a halted market. Meanwhile an old connection of a session that has ended must place nothing. The daemon is then killed, which must end no order."""

from clients_common import *


def scenario():
    with cluster("1s", *SMALL) as c:
        (seller,) = c.funded(seller="5 ETH 5 BTC 5 FEE")
        daemon = Daemon(seller)
        c.accepting()
        guard = Guard(daemon)
        old = daemon.send("GET", "/wallet")
        old.getresponse().read()
        guard.close()

        def sell_on_old_connection():
            terms = {"market": "BTC/USDC", "side": "sell", "amount": "1", "price": "2001"}
            body = json.dumps(terms | {"request_id": uuid.uuid4().hex})
            old.request("POST", "/orders", body, {"Authorization": f"Bearer {daemon.token}"})
            got = old.getresponse()
            got.read()
            return got.status

        time.sleep(1.5)
        if sell_on_old_connection() != 409:
            raise Broken("the session's end did not shut its connection out")
        for market in MARKET, "BTC/USDC":
            order(daemon, "sell", 1, 2000, market=market)
        c.operator("market", MARKET, "--halt")
        refusals = []

        def open_feed():
            try:
                Feed(daemon, "cancel_on_disconnect=true")
            except Broken as refusal:
                refusals.append(refusal)

        opening, statuses = threading.Thread(target=open_feed), []
        opening.start()
        while opening.is_alive():
            statuses.append(sell_on_old_connection())
            time.sleep(0.2)
        if not refusals or len(statuses) < 3:
            raise Broken("the feed was not refused after a wait")
        check(set(statuses) == {409}, f"while the feed waited, the old connection got {statuses}")
        order(daemon, "sell", 1, 2002, market="BTC/USDC")
        daemon.kill()
        time.sleep(10)
        orders = [it["status"] for it in seller("orders", "--all")["orders"]]
        check(orders == ["open"] * 3, f"after the daemon's death the orders are {orders}")
        return "the refused feed let nothing through, and ended nothing"


main(scenario)
