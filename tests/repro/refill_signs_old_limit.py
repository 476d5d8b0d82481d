"""The daemon signs nothing at a worse limit than that of a quote's latest setting, also when it signs the quote anew to spend its proceeds. In the control there is only one setting."""

from patient import *
from relaying import *

# 1000 and 2040 USDC for an ETH, as fractions of base units.
OLD_LIMIT, NEW_LIMIT = uint(10, 64) + uint(1, 64), uint(102, 64) + uint(5, 64)


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="20 ETH 5 FEE", taker="50000 USDC 5 FEE")
        relay, sent = Relay(c), []
        bot = Daemon(maker, *relay.flags)
        if "control" not in sys.argv:
            quoted(bot, ask(2000, limit="1000"))
        quoted(bot, ask(2050, limit="2040"))
        relay.up = lambda message: sent.append(message) or [message]
        steadily(taker, "buy", "0.5", "ETH/USDC", "--price", 2050, "--ioc")
        placed(bot, side="buy", amount="0.5", price="1900")
        is_signed = lambda limit: any(
            message.startswith(OPEN) and limit in message for message in sent
        )
        until(lambda: is_signed(OLD_LIMIT) or is_signed(NEW_LIMIT), "new signature")
        check(
            not is_signed(OLD_LIMIT),
            "the latest setting has the limit 2040, and its rest was signed anew at 1000",
        )
        return "the rest was signed at 2040"


main(scenario)
