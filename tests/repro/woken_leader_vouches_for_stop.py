"""The sequencers' leader hangs, just after the ledger has died, and the other nodes die too.
The whole cluster runs on from copies in another place, where an order is cancelled. The first place is then started
again, and the hung process wakes. The cancelled order must not trade.

In the control a follower hangs instead. Needs root, for the other place's network."""

import ctypes

from fleet import *
from taking import take

CLONE_NEWNET = 0x4000_0000
# The woken leader races with its own notice that its lease has lapsed.
ROUNDS = 10


@contextmanager
def another_network():
    """The hung process still holds its address in this one."""
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as first:
        if libc.unshare(CLONE_NEWNET):
            raise Broken("cannot make a network namespace")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        try:
            yield
        finally:
            libc.setns(first.fileno(), CLONE_NEWNET)


def leave_and_return(c, names, alice, order, place):
    ledgers, leader = c.named("ledger"), c.leader("sequencer")["name"]
    hung = next(it for it in c.named("sequencer") if (it == leader) != CONTROL)
    others = [it for it in names if it not in (hung, *ledgers)]
    c.kill(*ledgers)
    time.sleep(1.5)
    c.signal(signal.SIGSTOP, hung)
    c.kill(*others)

    copies = [f"{place}/{name}" for name in names]
    c.home(place).mkdir()
    (c.scratch / place).mkdir()
    subprocess.run(["cp", "-a", *map(c.home, names), c.home(place)], check=True)
    with another_network():
        c.start(*copies)
        c.trading()
        alice.copy(f"phone-{place}")("cancel", order)
        c.stop(*copies)
    shutil.rmtree(c.home(place))

    c.start(*ledgers)
    c.ready(*ledgers)
    c.signal(signal.SIGCONT, hung)
    time.sleep(1)
    c.start(*others)
    c.trading()


def scenario():
    with fleet(exchange=1) as c:
        alice, bob = c.funded(alice="20 ETH 5 FEE", bob="9000 USDC 1 FEE")
        names = list(c.running)
        for number in range(ROUNDS):
            order = alice("sell", 1, "ETH/USDC", "--price", 1990)["id"]
            c.quiet(alice, bob)
            leave_and_return(c, names, alice, order, f"elsewhere-{number}")

            def outcome():
                if c.status().get("suspended_orders"):
                    return "was suspended"
                return take(bob, "0.1") != "0" and "traded"

            result = until(outcome, "suspension or trade", 60, 0.5)
            say(f"round {number}: the order {result}")
            check(result != "traded", "the cancelled order traded")
            if result == "traded":
                break
            c.operator("orders", "end")
        return "the cancelled order did not come back"


main(scenario)
