"""A maker's machine is lost together with the exchange's leader. Its streams to the standbys stay open, but it must not hold its market.

A sale that the maker's quote would have met must go to the next bid, well before the four seconds that a slow maker gets. Needs root and nft.
"""

from orders_market import *
from rig import isolate

isolate()


def cut_off(daemon):
    sockets = subprocess.check_output(["ss", "-Htnp"], text=True).splitlines()
    own = {it.split()[3].rsplit(":", 1)[1] for it in sockets if f"pid={daemon.child.pid}," in it}
    rules = "".join(f"tcp {end} {{ {', '.join(own)} }} drop\n" for end in ("sport", "dport"))
    table = f"table inet lose {{\nchain in {{\ntype filter hook input priority 0;\n{rules}}}\n}}\n"
    signal_child(daemon.child, signal.SIGSTOP)
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def scenario():
    with cluster() as c:
        funds = {name: "5 ETH 100000 USDC 10 FEE" for name in ("maker", "low", "seller")}
        maker, low, seller = map(Daemon, c.funded(**funds))
        maker.quote(ask(2000, 5, name="bid", side="buy"))
        place(low, "buy", 5, 1500)
        place(seller, "sell", "0.1", 1400, ioc=True)

        leader = c.leader("exchange")
        cut_off(maker)
        c.kill(leader)
        until(lambda: book(low)[0] == "1500", "new leader", 10)
        began = time.monotonic()
        sold = place(seller, "sell", 1, 1400, ioc=True, must=False)
        took = time.monotonic() - began
        check(sold.json.get("average_price") == "1500", f"the sale is {brief(sold)}")
        check(took < 3, f"the sale waited {took:.1f} s, which is until the quote was given up")
    return f"the market traded again after {took:.1f} s"


main(scenario)
