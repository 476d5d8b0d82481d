"""A gateway dies before it answers, so the client gets its receipt from `Lookup` at the other. That one has lost its link to the leader for a moment, so a follower answers. The sequencers then lose power, and go back to a young backup. The gateway that passed the receipt on runs throughout, so a rival spend must get no receipt.

In the control the link stays up."""

from guards_rollback import *
from overtaking import reroute


def scenario():
    with fleet(gateway=2, block_time="2s") as c:
        alice, group = Owner(c), c.named("sequencer")
        c.stop("gateway-1")
        links = dict(zip(group, reroute(c, "gateway-1", "sequencer"), strict=False))
        c.start("gateway-1")
        for name in group:
            c.back_up(name)
        c.trading()
        c.ready("gateway-0", "gateway-1")
        time.sleep(3)
        leader, action = c.leader("sequencer")["name"], alice.withdrawal()
        followers = [name for name in group if name != leader]
        # The pause only makes sure that the gateway dies between the action and its answer.
        c.signal(signal.SIGSTOP, *followers)
        threading.Timer(0.06, lambda: c.signal(signal.SIGKILL, "gateway-0")).start()
        first = alice.send(action)
        time.sleep(0.03)
        c.signal(signal.SIGCONT, *followers)
        alice.use(1)
        if not CONTROL:
            links[leader].cut()
        until(lambda: alice.look_up() == "spent", "a receipt from Lookup", 5)
        asked = client.field(1, alice.notes[0].keys.nullifier)
        found = alice.gateway.call("Lookup", asked)[1][0]
        links[leader].is_cut = False
        time.sleep(2)
        say(
            f"first answer: {first}; Lookup gave {len(found)} bytes; the gateway saved {len(saved_receipt(c, 'gateway-1'))}"
        )
        c.cut_power(*group)
        for name in group:
            c.restore(name)
        c.start(*group, "gateway-0")
        check(not rival_gets_receipt(alice, 20), "two spends of one note have receipts")
        say(c.status()["refusing"])
        return "the backup was noticed"


main(scenario)
