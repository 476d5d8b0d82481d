"""The cluster runs VEIL_OLD (0.6.0). A new daemon's quote must still be ahead of a later order 11 s after its setting. The control trades at once."""

import lib
from orders_market import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        wallets = c.funded(maker="5 ETH 5 FEE", later="5 ETH 5 FEE", taker="5000 USDC 5 FEE")
        lib.VEIL = VEIL
        maker, later, taker = map(Daemon, wallets)
        lib.VEIL = os.environ["VEIL_OLD"]
        c.accepting()
        maker.quote(ask(2000))
        id = place(later, "sell", 1, 2000)["id"]
        time.sleep(0 if CONTROL else 11)
        place(taker, "buy", "0.5", 2000)
        until(lambda: fills(maker) or fills(later), "fill")
        sold = order(later, id)["filled"]
        check(sold == "0", f"a later order sold {sold} ETH ahead of the quote")
        return "the quote kept its place"


lib.VEIL = os.environ["VEIL_OLD"]
main(scenario)
