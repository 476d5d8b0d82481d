"""A quote that sells for a token with 18 decimals ends, because its proceeds fill its note.

A note holds at most 18.44 DAI. The maker sets an ask of 1 GOLD at 2 again after each partial sale, so its note needs more
GOLD while it gathers DAI. Every setting must be done, and every purchase filled. With `control` DAI has 6 decimals."""

from lib import *

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    tokens = f"GOLD:2,DAI:{6 if CONTROL else 18}"
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1, "--tokens", tokens) as c:
        buyers = {f"buyer{n}": "18 DAI 1 FEE" for n in range(3)}
        maker, *buyers = map(Daemon, c.funded(maker="40 GOLD 5 FEE", **buyers))
        terms = {"market": "GOLD/DAI", "price": "2"}
        for turn in range(27):
            quote = terms | {"name": "ask", "side": "sell", "amount": "1"}
            stated = maker.quote(quote, must=False)
            if not check(not stated.code, f"setting {turn} was not done: {stated.out[:400]}"):
                break
            purchase = terms | {"side": "buy", "amount": "0.9", "ioc": True}
            bought = buyers[turn % 3].post("/orders", False, **purchase)
            if not check(
                bought.json.get("filled") == "0.9", f"purchase {turn}: {bought.out[:400]}"
            ):
                break
    return "the quote outlasted 48 DAI of proceeds"


main(scenario)
