"""Every replica reboots with its clock two days ahead, and the operator then corrects the clocks and sets the date back.

Orders and fills must have the true time again, and a request id with the true date must work. That holds for daemons that ran throughout, for a mandate,
and after a rebuild. An id from before the reboot must not be placed again. The control leaves the clocks right, so the command must end no order.
"""

import random
from datetime import datetime

from faulty import *
from orders_market import brief, fills, order, place

AHEAD = 0 if CONTROL else 2 * 86400


def dated():
    millis = int(time.time() * 1000)
    return str(uuid.UUID(int=millis << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)))


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        wallets = c.funded(alice="50 ETH 5 FEE", bob="90000 USDC 5 FEE", carol="5 ETH 5 FEE")
        alice, bob, carol = Daemon(wallets[0]), Daemon(wallets[1]), wallets[2]

        def buy(price):
            bought = place(bob, "buy", "0.1", price, must=False, ioc=True)
            return bought.json.get("filled") == "0.1"

        def trade(price):
            """The resting order's id, and how far ahead its fill is dated."""
            sell = lambda: place(alice, "sell", 1, price, must=False).json.get("id")
            resting = until(sell, "resting order", 120, 0.5)
            until(lambda: buy(price), "fill", 60, 0.5)
            return resting, datetime.fromisoformat(fills(bob)[-1]["time"]).timestamp() - time.time()

        def check_dates(when, price):
            _, ahead = trade(price)
            check(abs(ahead) < 60, f"{when}, a fill is dated {ahead:+.0f} s off")
            new = place(alice, "sell", 1, 5000, must=False, request_id=dated())
            check(not new.code, f"{when}, an id with the true date was {brief(new)}")

        forgotten = dated()
        clock = run_ahead(c, AHEAD)
        resting, ahead = trade(2000)
        if abs(ahead - AHEAD) > 60:
            raise Broken(f"the log's date is {ahead:.0f} s ahead")

        clock.impose(0)
        for expected in AHEAD, 0:
            said = veil("operator", "orders", "set-date-back", "--cluster", c.dir, must=False)
            seconds = said.json.get("set_back_seconds")
            is_right = seconds is not None and abs(seconds - expected) < 60
            check(is_right, f"the date went back by {seconds} s")
        check_dates("after the correction", 1900)
        if problems:
            return
        status = order(alice, resting)["status"]
        check(status == ("open" if CONTROL else "expired"), f"an earlier order is {status}")
        if CONTROL:
            return "the command left a right date alone"
        old = place(alice, "sell", 1, 5000, must=False, request_id=forgotten)
        check(old.code and old["error"]["code"] == "too_old", f"an old id was {brief(old)}")

        file = c.scratch / "mandate.json"
        carol("mandate", "sell", 1, "ETH/USDC", "--limit", 1000, "--out", file)
        command = VEIL, "--json", "wallet", "--cluster", c.dir, "quote", file
        bot = subprocess.Popen(command, env=ENV, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
        c.children.append(bot)
        line = {"order": json.loads(file.read_text())["order"], "amount": "1", "price": "1800"}
        bot.stdin.write(json.dumps(line).encode() + b"\n")
        bot.stdin.flush()
        check(within(20, lambda: buy(1800), 0.5), "a new mandate does not trade")

        (sequencer,) = c.nodes("sequencer")
        c.kill(sequencer)
        shutil.rmtree(c.dir / sequencer["name"] / "data")
        veil("cluster", "start", "--dir", c.dir, sequencer["name"], must=False)
        rebuild = lambda: veil("cluster", "rebuild", "--dir", c.dir, "--yes", must=False)
        until(lambda: rebuild().json.get("rebuilt"), "rebuild", 120, 1)
        c.accepting()
        check_dates("after a rebuild", 1700)
    return "the dates are true again"


main(scenario)
