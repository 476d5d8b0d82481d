"""A new setting is `done` and never reaches the book, if its daemon missed a change of the exchange's leader by over 4 s.

The daemon is paused for 6 s, and the call arrives just before it wakes. `control` pauses it for 2 s.
"""

from lib import signal_child
from orders_market import *


def scenario():
    with cluster("1s", "--sequencers", 1) as c:
        maker, taker = map(Daemon, c.funded(maker="100 ETH 10 FEE", taker="90000 USDC 9 FEE"))
        maker.quote(ask(2000, limit="1900"))
        leader = c.leader("exchange")
        signal_child(maker.child, signal.SIGSTOP)
        c.kill(leader)
        time.sleep(2 if CONTROL else 6)
        call = maker.send(
            "POST", "/quotes", {"request_id": "new", "set": [ask(2010, limit="1900")]}
        )
        maker.child.send_signal(signal.SIGCONT)
        result = json.loads(call.getresponse().read())["results"][0]
        stands = within(5, lambda: book(taker)[1] == "2010")
        check(
            stands or result["outcome"] != "done",
            f"the setting gave {result}, but the book is {book(taker)} and the quotes {maker.get('/quotes').json}",
        )
    return f"the setting was {result['outcome']}, and the book agrees"


main(scenario)
