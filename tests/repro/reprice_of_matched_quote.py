"""A setting that is done leaves `amount` open at its price, whatever the old quote has traded, also if the daemon has not yet heard of that trade. In the control it has."""

from patient import *
from relaying import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="100 ETH 5 FEE", taker="500000 USDC 5 FEE")
        relay, is_set = Relay(c), threading.Event()
        bot, taker = Daemon(maker, *relay.flags), Daemon(taker)
        buy = lambda amount, price: placed(taker, side="buy", amount=amount, price=price, ioc=True)[
            "filled"
        ]
        quoted(bot, ask(2000, limit="1000"))

        def overtaken(message):
            """The trade is made while the setting is on its way."""
            if message.startswith(SET) and not is_set.is_set():
                is_set.set()
                check(buy("0.9", "2000") == "0.9", "(setup) the old quote did not trade")
            return [message]

        if CONTROL:
            overtaken(SET)
            until(lambda: bot.get("/fills")["fills"], "fill")
        relay.up = overtaken
        bot.quote(ask(1999, limit="1000"))
        if not is_set.is_set():
            raise Broken("the setting went round the relay")
        bought = buy("5", "1999")
        check(bought == "1", f"a setting of 1 ETH was done, and {bought} were open at its price")
        return "the setting stood whole"


main(scenario)
