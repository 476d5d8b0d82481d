"""`veil load --through exchange` plays a trace whose takers merge ten notes again and again, while the exchange is
restarted every two seconds. Its model must count each move once, and find every balance exact. In the control nothing
is restarted."""

from fleet import *

FEE, TAKERS, CYCLES, PARTS = Decimal("0.0008"), 16, 12, 10


def write_trace(folder):
    """Ten purchases at once split a taker's note, and the sale of all their proceeds merges the parts."""
    funding = [f"{maker},{asset},{10**13}" for maker in range(4) for asset in (0, 1)]
    trades = []
    for taker in range(4, 4 + TAKERS):
        funding.append(f"{taker},0,{PARTS * 10**6}")
        for cycle in range(CYCLES):
            at = cycle * 2500 + taker * 2500 // TAKERS
            trades += [(at, taker % 4, taker, 1, 10**5, 0, 10**5)] * PARTS
            trades.append((at + 1200, taker % 4, taker, 0, PARTS * 10**5, 1, PARTS * 10**5))
    folder.mkdir()
    (folder / "funding.csv").write_text("\n".join(["trader,asset,amount", *funding]))
    head = "at_ms,maker,taker,maker_asset,maker_amount,taker_asset,taker_amount"
    lines = (",".join(map(str, trade)) for trade in sorted(trades))
    (folder / "trades.csv").write_text("\n".join([head, *lines]))


def scenario():
    with fleet(block_time="2s", sequencer=1, builder=1, exchange=1) as c:
        trace, out = c.scratch / "trace", c.scratch / "out"
        write_trace(trace)
        line = ["load", "--cluster", c.dir, "--out", out, "--through", "exchange", "--trace", trace]
        load = subprocess.Popen(
            [lib.VEIL, *line], env=ENV, stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )
        c.children.append(load)
        until((out / "started").exists, "start of the load", 120)
        end = time.monotonic() + CYCLES * 2.5
        while time.monotonic() < end and not CONTROL:
            time.sleep(random.uniform(1, 2))
            c.kill("exchange-0")
            c.start("exchange-0")
        finish(load, 300)

        summary = json.loads((out / "summary.json").read_text())
        counted = summary["receipted"] + summary["extra_actions"]
        paid = int(Decimal(c.operator("status")["fees_earned"]) / FEE)
        wrong = summary["traders"] - summary["recovered_exactly"]
        check(
            counted == paid and not wrong,
            f"the load counted {counted} actions where the ledger has {paid}, and calls {wrong} balances wrong",
        )
        return f"the load counted each of {paid} actions once"


main(scenario)
