"""`veil load --through exchange` must keep up with an idle cluster when a market maker holds little of what it sells.

Short pauses make the sequencer answer in 50 ms. One maker sells and buys back in turn, 200 times a second, and starts with
enough for 200 sales. With `control` it has enough for a million.
"""

from fleet import *

RATE, SECONDS, TAKERS, SIZE = 200, 12, 200, 1000
STOCK = SIZE * (10**6 if CONTROL else 200)


def write_trace(folder):
    folder.mkdir()
    funding = [f"0,0,{STOCK}\n", f"0,1,{10**9}\n"]
    funding += [f"{it + 1},{asset},{10**9}\n" for it in range(TAKERS) for asset in (0, 1)]
    (folder / "funding.csv").write_text("trader,asset,amount\n" + "".join(funding))
    trades = (
        f"{row * 1000 // RATE},0,{1 + row % TAKERS},{row % 2},{SIZE},{1 - row % 2},{SIZE}\n"
        for row in range(RATE * SECONDS)
    )
    columns = "at_ms,maker,taker,maker_asset,maker_amount,taker_asset,taker_amount\n"
    (folder / "trades.csv").write_text(columns + "".join(trades))


def pause_briefly(c):
    c.signal(signal.SIGSTOP, "sequencer-0")
    time.sleep(0.045)
    c.signal(signal.SIGCONT, "sequencer-0")


def scenario():
    with fleet(sequencer=1, exchange=1, block_time="3s") as c:
        write_trace(c.scratch / "trace")
        out = c.scratch / "run"
        load = ("load", "--cluster", c.dir, "--out", out, "--through", "exchange")
        with meanwhile(lambda: pause_briefly(c), 0.008):
            run = veil(*load, "--trace", c.scratch / "trace", timeout=400)
        say({key: run[key] for key in ("receipted", "refused", "receipt_ms", "send_lag_ms")})
        say(run["quoting"])
        lines = list(map(json.loads, (out / "history.jsonl").read_text().splitlines()))
        lines = [it for it in lines if it["outcome"] == "receipt"]
        for side, name in enumerate(("purchases", "sales")):
            some = [it for it in lines if it["row"] % 2 == side][99::100]
            say(name, "waited", [round(it["sent_ms"] - it["due_ms"]) for it in some], "ms unsent")
            say(name, "then took", [round(it["answered_ms"] - it["sent_ms"]) for it in some], "ms")
        lag = max(it["sent_ms"] - it["due_ms"] for it in lines[-RATE:]) / 1000
        check(
            lag < 5,
            f"the last trades of a {SECONDS} s run waited {lag:.0f} s inside the tool, "
            f"which signed {run['quoting']['signed']} quotes for {run['receipted']} trades",
        )
        return f"the last trades waited {lag:.2f} s inside the tool"


main(scenario)
