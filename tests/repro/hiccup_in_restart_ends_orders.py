"""The three sequencers are restarted one by one while trades flow. Meanwhile the leader's link to the other two drops for half a second. No data is lost and a majority always runs, so orders must stay open and trading must go on (T14, O3, R12).

The control makes the same restarts and the same cut, but lets a block pass before the cut."""

import client
from raw import Raw
from rig import *

isolate()


def restart(c, name):
    c.stop(name)
    c.start(name)
    c.ready(*c.named("sequencer"))


def next_block(c):
    c.blocks(1)
    time.sleep(0.5)


def attempt(c, raw):
    """Whether the first node to restart led, lost the lead in the cut, and led again, all in one block."""
    first, second, third = c.named("sequencer")
    while (leader := c.lead("sequencer")) != third:
        c.kill(leader)
        time.sleep(0.5)
        c.start(leader)
        c.ready(first, second, third)

    def trade():
        action, successor = client.withdrawal(raw.owner, raw.notes[0], 8, 280)
        answer = raw.send(action)
        while answer == "unknown":
            answer = raw.send(action, resend=True)
        if answer == "receipt":
            raw.notes[0] = successor

    next_block(c)
    with meanwhile(trade, 0.005):
        restart(c, first)
        time.sleep(1.5)
        restart(c, third)
        if CONTROL:
            next_block(c)
        height = c.ledger("status")["height"]
        if c.lead("sequencer") != first:
            return say("the restart handed the lead to", c.lead("sequencer"))
        time.sleep(1)
        cut = c.cut([first], [second, third])
        time.sleep(0.5)
        c.heal(cut)
        time.sleep(1.5)
    say("after the cut,", leader := c.lead("sequencer"), "leads")
    restart(c, leader)
    say("after its restart,", c.lead("sequencer"), "leads")
    return c.lead("sequencer") == first and c.ledger("status")["height"] == height


def scenario():
    with rig(
        block_time="12s", disks=False, ledger=1, gateway=1, prover=1, builder=1, exchange=1
    ) as c:
        with ThreadPoolExecutor(1) as pool:
            funding = pool.submit(c.funded, alice="5 ETH 1 FEE")
            raw = Rich(c)
            (alice,) = funding.result()
        order = alice("sell", 1, "ETH/USDC", "--price", 1000)["id"]
        if not any(attempt(c, raw) for _ in range(5)):
            raise Broken("the lead never moved as planned")
        time.sleep(2)
        refusing, since = c.status()["refusing"], now()
        c.trading(300)
        check(now() - since < 41, f"trades were then refused for {now() - since:.0f} s: {refusing}")
        state = alice("orders", order)
        check(
            state["status"] == "open",
            f"a majority kept running and nothing was lost, but the order is {state['status']} ({state['reason']})",
        )
        return "the order stayed open, and trading went on"


class Rich(Raw):
    """Its note lasts for many withdrawals."""

    def __init__(self, c):
        keys = c.scratch / "public" / "keys"
        keys.mkdir(parents=True)
        for name in "gateway-0", "ledger-0":
            (keys / name).symlink_to(c.dir / name / "keys")
        self.gateway, ledger = (
            client.Node(keys.parent, c.nodes(role)[0]) for role in ("gateway", "ledger")
        )
        self.owner = client.Owner(os.urandom(16), self.gateway.call("Status")[10][0])
        self.notes = client.deposit(ledger, self.owner, [(0, 10**7), (1, 10**7)], 1)
        until(lambda: client.is_live(self.gateway, self.notes[0]), "usable deposit", 120)


main(scenario)
