"""An order's call waits in a daemon that has been cut off for 7 s. Another device's `cancel --all` is done meanwhile. The sequencer then goes back to a backup, the exchange restarts, the operator ends all orders, and the daemon's link returns. The order must not open.

In the control the sequencer only restarts."""

from concurrent.futures import ThreadPoolExecutor

from fleet import *
from rig import isolate
from taking import take

GROUP = 3999
CUT = f"""table ip t {{
 chain o {{
  type filter hook output priority 0
  meta skgid {GROUP} ip daddr != 127.0.0.1 meta l4proto tcp reject with tcp reset
 }}
}}"""


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules + "\n", text=True, check=True)


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        alice, bob = c.funded(alice="5 ETH 1 FEE", bob="9000 USDC 1 FEE")
        c.quiet(alice, bob)
        other = Daemon(alice.restored("other"))
        # Its group tells its packets from all others.
        os.setgid(GROUP)
        bot = Daemon(alice)
        os.setgid(0)
        terms = {"market": "ETH/USDC", "side": "sell", "amount": "1", "price": "2000"}
        bot.post("/cancel", id=bot.post("/orders", **terms)["id"])
        # Or the batch of that order's move could settle after the backup, and show the loss.
        c.blocks(13)
        c.quiet()
        c.back_up("sequencer-0")
        c.trading()
        time.sleep(2)
        nft(CUT)
        time.sleep(7)
        began = time.monotonic()
        waiting = ThreadPoolExecutor().submit(bot.post, "/orders", False, **terms)
        time.sleep(0.5)
        other.post("/cancel", all=True)
        check(not waiting.done(), "(setup) the call did not wait")
        c.stop("sequencer-0", "exchange-0")
        if not CONTROL:
            c.restore("sequencer-0")
        c.start("sequencer-0", "exchange-0")
        c.trading()
        c.operator("orders", "end")
        nft("delete table ip t")
        answer = waiting.result()
        say(time.monotonic() - began, answer.code, answer.json.get("status"), answer.message)
        c.trading()
        check(
            take(bob) == "0",
            "an order that was called for before `cancel --all` was done opened afterwards, and traded",
        )
        return "the waiting order never opened"


isolate()
main(scenario)
