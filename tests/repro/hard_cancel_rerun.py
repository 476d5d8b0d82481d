"""`cancel --all --hard` meets a short ledger outage and ends `unknown`. Its rerun must spend the orders' notes before it says `done`."""

from lib import *
from taking import take

CONTROL = sys.argv[1:] == ["control"]


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="10 ETH 5 FEE", taker="50000 USDC 5 FEE")
        (exchange,), ledgers = c.nodes("exchange"), c.nodes("ledger")
        folder, kept = c.dir / exchange["name"], c.scratch / "kept"

        def restart(meanwhile):
            veil("cluster", "stop", "--dir", c.dir, exchange["name"])
            meanwhile()
            c.start(exchange)
            until(lambda: taker.attempt("book", "ETH/USDC").code == 0, "exchange")

        def go_back():
            shutil.rmtree(folder)
            shutil.copytree(kept, folder)

        maker("sell", 1, "ETH/USDC", "--price", 2000)
        restart(lambda: shutil.copytree(folder, kept))
        cancel = ("cancel", "--all", "--hard", "--request-id", "panic")
        if not CONTROL:
            c.pause(*ledgers)
            first = maker.attempt(*cancel)
            print("first run:", first.code, first.message)
            c.resume()
            c.blocks(2)
        c.accepting()
        done = until(lambda: (it := maker.attempt(*cancel)).code != 3 and it, "outcome", 60, 1)
        print("outcome:", done.code, {k: done.json.get(k) for k in ("outcome", "hard", "warnings")})
        check(done.code == 0, f"the rerun gave {done.code}: {done.message}")
        check(done.json.get("moves"), "`cancel --all --hard` made no move")
        # What --hard is for: an exchange that still has the signatures.
        restart(go_back)
        c.accepting()
        bought = take(taker)
        check(
            bought == "0",
            f"`cancel --all --hard` was done with {len(done.json.get('moves', []))} moves, and the order then sold {bought} ETH",
        )
        return "the hard cancel held"


main(scenario)
