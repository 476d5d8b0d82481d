"""An exchange's gateway calls a match spent, invalid or expired, and passes it on later. What `buy` has reported must stay true."""

from tampering import *
from wire import decode, encode

CONTROL = sys.argv[1:] == ["control"]  # The gateway never passes a refused match on.
LIES = {
    "the maker's note is spent": bytes([1, 4, 0]),
    "the taker's note is spent": bytes([1, 4, 1]),
    "the price is worse": bytes([1, 2, 4]),
    "the fee is overdrawn": bytes([1, 2, 2]),
    "all has expired": bytes([1, 3]) + (1 << 25).to_bytes(4, "little"),
}


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        kept, told = [], []

        def submit(requests):
            for request in requests:
                kept.append(request)
                ids = [dict(decode(action)).get(1, 0) for _, action in decode(request)]
                yield encode([(1, encode([(1, id), (3, told[-1])])) for id in ids])

        gateway = Gateway(c, submit)
        gateway.serve_exchange()
        for lie, refusal in LIES.items():
            told.append(refusal)
            maker("cancel", "--all")
            until(lambda: not maker.attempt("sell", 1, "ETH/USDC", "--price", 2000).code, "order")
            buy = ("buy", 1, "ETH/USDC", "--price", 2000, "--ioc", "--request-id")
            for turn in range(20):
                line = (*buy, f"{lie} {turn}")
                result = until(lambda: (it := taker.attempt(*line)).code != 3 and it, "outcome")
                if kept:
                    break
            else:
                raise Broken("no match came through the relay")
            print(f"{lie}:", result.code, result.json.get("filled"), result.message)
            while kept:
                request = kept.pop()
                CONTROL or gateway.pass_on(request)
            if not check("ETH" not in taker.held(), f"after `{lie}`, a settled `buy` traded"):
                break
        else:
            check(taker("book", "ETH/USDC")["ask"], "a false height ended the maker's order")
        gateway.server.stop(0)
        return "no order traded after its outcome"


main(scenario)
