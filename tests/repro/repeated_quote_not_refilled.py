"""A quote trades on in many parts, also if the call that set it got 504 and was repeated. In the control the first call is left out."""

from patient import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster() as c:
        maker, taker = c.funded(maker="20 ETH 5 FEE", taker="50000 USDC 5 FEE")
        bot, taker = Daemon(maker), Daemon(taker)
        quoted(bot, ask(2000, 10))
        again = lambda: bot.quote(ask(2000, 10), request_id="again", must=False)
        c.pause(*c.nodes("exchange"))
        if CONTROL:
            until(lambda: not bot.get("/quotes")["up_to_date"], "loss of the exchange")
        elif (first := again()).code != 504:
            raise Broken(f"the call gave {first.code}, and not 504")
        c.resume()
        if until(lambda: not (told := again()).code and told, "outcome").refusals:
            quoted(bot, ask(2000, 10))
        until(lambda: taker.get("/book?market=ETH/USDC", False).json.get("ask"), "ask")
        buy = lambda: placed(taker, side="buy", amount="0.01", price="2000", ioc=True)["filled"]
        bought = [buy() for _ in range(9)]
        check(
            bought == ["0.01"] * 9, f"a quote of 10 ETH that a repeated call had set sold {bought}"
        )
        return "it traded on"


main(scenario)
