"""An exchange asks for a spacing that leaves no room. A daemon and a command must fail their new orders unsigned, and still cancel. The control asks for none."""

from orders_market import *
from relaying import *

SPACING, NEVER = 6, 2**63


class Overloaded(Relay):
    def __init__(self, c):
        self.spacing, self.opens = 0, 0
        super().__init__(c)

    def up(self, message):
        self.opens += message.startswith(OPEN)
        return [message]

    def converse(self, stream, requests):
        for reply in super().converse(stream, requests):
            yield reply + encode([(SPACING, self.spacing)])


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        served, other = c.funded(served="10 ETH 5 FEE", other="10 ETH 5 FEE")
        exchange = Overloaded(c)
        daemon = Daemon(served, *exchange.flags)
        first = place(daemon, "sell", 1, 2000)
        exchange.spacing = 0 if CONTROL else NEVER
        daemon.post("/cancel", id=first["id"])
        opens = exchange.opens
        sell = lambda: place(daemon, "sell", 1, 2001, must=False, request_id="again")
        command = other.attempt("sell", 1, "ETH/USDC", "--price", 2002, *exchange.flags)
        # Only the caller knows whether its own id is new.
        new = lambda: place(
            daemon, "sell", 1, 2003, must=False, headers={"Veil-First-Attempt": "true"}
        )
        expected = () if CONTROL else ((sell(), "unknown"), (new(), "failed"), (command, "failed"))
        for result, outcome in expected:
            error = result.json.get("error", {})
            check(
                (result["outcome"], error.get("code")) == (outcome, "busy")
                and error["retry_after_ms"]
                and not result.json.get("moves"),
                f"an order beyond the spacing gave {result.json}",
            )
        check(CONTROL or exchange.opens == opens, "an order was signed and sent")
        exchange.spacing = 0
        check(within(10, lambda: not sell().code), "the request id is used up")
        return "wallets keep to the spacing"


main(scenario)
