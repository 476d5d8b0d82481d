"""Takers of `veil load --through exchange` meet another trade's quote: the run must count the fills as they were.

A restarted exchange keeps takers waiting for a second. The sequencer is paused meanwhile, so the exchange runs out of credit
for orders. It stops reading between the message that shows a later trade's quote and the one that moves it back.
"""

import csv
from collections import Counter

from fleet import *

MAKERS, TAKERS, SIZE, FUNDS = 4, 300, 1000, 10**9
ROUNDS_MAX = 8
# Prices fall, so each names its trade, and every later quote is within a waiting taker's limit.
TRADES = [
    (row * 1000 // TAKERS, row % MAKERS, MAKERS + row % TAKERS, 1_000_000 - row)
    for row in range(4 * TAKERS)
]


def write_trace(folder):
    folder.mkdir()
    funding = (f"{it},{int(it >= MAKERS)},{FUNDS}\n" for it in range(MAKERS + TAKERS))
    (folder / "funding.csv").write_text("trader,asset,amount\n" + "".join(funding))
    trades = (f"{at},{maker},{taker},0,{SIZE},1,{paid}\n" for at, maker, taker, paid in TRADES)
    columns = "at_ms,maker,taker,maker_asset,maker_amount,taker_asset,taker_amount\n"
    (folder / "trades.csv").write_text(columns + "".join(trades))


def hold_a_quote_at_its_price(c):
    (exchange,) = c.named("exchange")

    def metric(name):
        page = c.http(exchange, "/metrics")[1]
        found = re.search(rf"^veil_exchange_{name}\S* (\d+)", page, re.MULTILINE)
        return int(found[1]) if found else 0

    earlier = metric("fills_total")
    until(lambda: metric("fills_total") > earlier + TAKERS, "a trade of each taker", 120, 0.02)
    c.kill(exchange)
    c.start(exchange)
    inherited = until(lambda: metric("open_orders"), "the exchange's book", 60, 0.005)
    within(10, lambda: metric("open_orders") > inherited + 4 * MAKERS, 0.005)
    c.signal(signal.SIGSTOP, *c.named("sequencer"))
    within(2, lambda: metric("matches_in_flight") > 0, 0.02)
    c.signal(signal.SIGCONT, *c.named("sequencer"))


def check_files(c, out):
    """Works out every balance from the trace and the history. Returns how many trades strayed."""
    quoted = {(maker, paid) for _, maker, _, paid in TRADES}
    held = Counter({(it, f"T{int(it >= MAKERS)}"): FUNDS for it in range(MAKERS + TAKERS)})
    strays = []
    for line in map(json.loads, (out / "history.jsonl").read_text().splitlines()):
        _, maker, taker, paid = TRADES[line["row"] - 1]
        if made := line.get("filled_as"):
            check(made["taker_amount"] < paid, f"{made} is no better than its limit of {paid}")
            maker, paid = made["maker"], made["taker_amount"]
            check((maker, paid) in quoted, f"{made} was never quoted")
            strays.append((maker, taker))
        if line["outcome"] == "receipt":
            held.update({(maker, "T1"): paid, (taker, "T0"): SIZE})
            held.subtract({(maker, "T0"): SIZE, (taker, "T1"): paid})
    _, *model = csv.reader((out / "balances.csv").read_text().splitlines())
    model = Counter({(int(it), asset): int(units) for it, asset, units in model if asset != "FEE"})
    check(model == held, "the model's balances are not those that the history adds up to")
    phrases = dict(csv.reader((out / "phrases.csv").read_text().splitlines()))
    for trader in strays[0] if strays else ():
        wallet = Wallet(c, "lost", phrases[str(trader)]).restored(f"{out.name}-{trader}")
        expected = {asset: held[trader, asset] for asset in ("T0", "T1")}
        check(wallet.held() == expected, f"trader {trader} does not hold {expected}")
    return len(strays)


def scenario():
    with fleet(sequencer=1, exchange=1, block_time="2s") as c:
        write_trace(c.scratch / "trace")
        # The pause must fall in the exchange's first second. A run in which it does not is checked too.
        for number in range(ROUNDS_MAX):
            out = c.scratch / f"run-{number}"
            line = [lib.VEIL, "--json", "load", "--cluster", c.dir, "--out", out]
            line += ["--through", "exchange", "--trace", c.scratch / "trace"]
            load = subprocess.Popen(line, env=ENV, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
            c.children.append(load)
            if not CONTROL:
                hold_a_quote_at_its_price(c)
            run = finish(load, 420)
            if run.code != 0:
                check(False, f"the run failed: {run.json.get('broken', run.err)}")
                return None
            strayed = check_files(c, out)
            say(strayed, "of", run["receipted"], "trades met another's quote")
            check(run["recovered_exactly"] == MAKERS + TAKERS, "a balance is not the model's")
            check(run["quoting"]["strayed"] == strayed, "the summary and the history differ")
            if CONTROL:
                check(strayed == 0, "trades strayed with no fault")
            if CONTROL or strayed:
                return "every fill was counted as it was made"
        raise Broken("no taker met another trade's quote")


main(scenario)
