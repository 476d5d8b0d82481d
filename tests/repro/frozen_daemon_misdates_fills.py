"""Many fills are made while a daemon is frozen. Each must get the exchange's time, and not that of the waking."""

from datetime import datetime

from lib import *
from lib import signal_child

CONTROL = sys.argv[1:] == ["control"]  # It is killed and started again instead.
QUOTES, FROZEN_S = 40, 20


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="100 ETH 20 FEE", taker="500000 USDC 5 FEE")
        daemon = Daemon(maker)
        daemon.quote(*(ask(2000, name=f"ask-{n}") for n in range(QUOTES)))
        c.accepting()
        signal_child(daemon.child, signal.SIGKILL if CONTROL else signal.SIGSTOP)
        if taker("buy", QUOTES, "ETH/USDC", "--price", 2000)["filled"] != str(QUOTES):
            raise Broken("the taker did not buy all")
        made_by = time.time()
        time.sleep(FROZEN_S)
        if CONTROL:
            daemon = Daemon(maker)
        daemon.child.send_signal(signal.SIGCONT)
        fills = until(lambda: len(it := daemon.get("/fills")["fills"]) == QUOTES and it, "fills")
        late = [datetime.fromisoformat(it["time"]).timestamp() - made_by for it in fills]
        wrong = [it for it in late if it > 3]
        print([round(it) for it in late])
        check(
            not wrong,
            f"{len(wrong)} of {QUOTES} fills are dated {max(late):.0f} s after they were made",
        )
        return "each fill has its own time"


main(scenario)
