"""`exit` keeps to the private way out for ten seconds while a part of the operator is down. The only sequencer is paused for the first seven seconds of an `exit`, and the gateway runs. No note may be demanded in public. In the control it is paused for two."""

from clients_common import *


def scenario():
    with cluster("1s", *SMALL) as c:
        (alice,) = c.funded(alice="7 ETH 777 USDC 5 FEE")
        (sequencer,) = c.nodes("sequencer")
        c.settle(alice)
        c.pause(sequencer)
        leaving = alice.spawn("exit")
        seconds = 2 if CONTROL else 7
        time.sleep(seconds)
        c.resume()
        left = finish(leaving)
        if left.code:
            raise Broken(f"exit gave {left.code}: {left.message}")
        demanded = amounts(left["demanded"])
        check(not demanded, f"after an outage of {seconds} s, exit published {show(demanded)}")
        return "the funds left by withdrawals"


main(scenario)
