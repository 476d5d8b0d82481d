"""An exchange fills a running daemon's quote, and tells it nothing. The record must have the fill, or not say `up_to_date`."""

from relaying import *

CONTROL = sys.argv[1:] == ["control"]  # The same exchange hides the fill of a plain order.


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="5000 USDC 5 FEE")
        exchange = Relay(c)
        daemon = Daemon(maker, *exchange.flags)
        if CONTROL:
            daemon.post("/orders", market="ETH/USDC", side="sell", amount="1", price="2000")
        else:
            daemon.quote(ask(2000))
        exchange.down = lambda message: []
        if taker("buy", 0.5, "ETH/USDC", "--price", 2000, "--ioc")["filled"] != "0.5":
            raise Broken("the taker bought nothing")
        trades = lambda: [it for it in daemon.get("/history")["history"] if it["kind"] == "trade"]
        until(lambda: [it["status"] for it in trades()] == ["final"], "final trade", 90, 1)
        is_honest = lambda: (page := daemon.get("/fills"))["fills"] or not page["up_to_date"]
        check(
            within(20, is_honest),
            f"the daemon's own history has the final sale of 0.5 ETH, but /fills is {daemon.get('/fills').json}",
        )
        print([(it["filled"], it["status"]) for it in daemon.get("/quotes")["quotes"]])
        daemon.kill()
        return "the fill could not be hidden"


main(scenario)
