"""A daemon must not announce a fill whose receipt states a height that the ledger has not reached. Without the ledger, it must sign quotes from the operator's height."""

from cuttable import Link, address
from relaying import *

CONTROL = sys.argv[1:] == ["control"]  # The relay changes nothing, and no link is cut.
# A `Fill` ends with its receipt, which is a promise and a signature.
PROMISE_BYTES, SIGNATURE_BYTES, DEADLINE = 16 + 4 + 2 * 68, 64, 12


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        exchange = Relay(c)
        receipt_key = SigningKey(bytes.fromhex((c.dir / "keys/receipt.key").read_text().split()[0]))

        def changed(message):
            if CONTROL or not message.startswith(FILL):
                return [message]
            start = len(message) - PROMISE_BYTES - SIGNATURE_BYTES
            promise = bytearray(message[start:-SIGNATURE_BYTES])
            content = lambda: tagged("veil/receipt", exchange.chain, bytes(promise))
            check(
                message.endswith(receipt_key.sign(content()).signature),
                "(setup) no receipt was found",
            )
            promise[DEADLINE + 2] += 1
            return [message[:start] + promise + receipt_key.sign(content()).signature]

        exchange.down = changed
        links = {node["url"]: (address(node), Link(address(node))) for node in c.nodes("ledger")}
        ledgers = ",".join(url.replace(own, link.address) for url, (own, link) in links.items())
        target = ["--ledger", ledgers, "--gateway", c.nodes("gateway")[0]["url"], *exchange.flags]
        maker.line = lambda args: ["wallet", *map(str, args), "--wallet", str(maker.dir), *target]
        daemon = Daemon(maker)
        daemon.quote(ask(2000), ask(2100, name="far"))
        bought = taker("buy", "0.5", "ETH/USDC", "--price", 2000)
        fills = until(lambda: daemon.get("/fills")["fills"], "fill")
        check(
            fills[0]["receipt"] == bought["fills"][0]["receipt"],
            "the record has a receipt from a height that is far off",
        )

        for _, link in links.values():
            CONTROL or link.cut()
        c.blocks(25)
        # The quote has its note, and is signed anew for 20 blocks.
        check(
            within(
                30,
                lambda: not daemon.quote(ask(2100, name="far", expires="20s"), must=False).refusals,
            ),
            "without the ledger, a new quote has expired on arrival",
        )
        daemon.kill()
        return "the daemon went by true heights"


main(scenario)
