"""A trace in which one trader with little capital is on one side of every trade."""

import csv
import random
from pathlib import Path

from loads import Plan

LARGEST_TRADE = 100_000
# The busy trader's stock of each asset covers thirty of the largest trades.
STOCK = 30 * LARGEST_TRADE
PLENTY = 10**12
BUSY = 0


def write_busy_trace(plan: Plan, role: str, folder: Path) -> None:
    """A taker meets twenty makers in one market, and a maker meets 500 takers in twenty."""
    rng, is_taker = random.Random(plan.seed), role == "taker"
    others, markets = (range(1, 21), range(1, 2)) if is_taker else (range(1, 501), range(1, 21))
    stock = dict.fromkeys([0, *markets], STOCK)
    folder.mkdir()
    with (folder / "funding.csv").open("w") as file:
        rows = csv.writer(file)
        rows.writerow(["trader", "asset", "amount"])
        rows.writerows((BUSY, asset, STOCK) for asset in stock)
        rows.writerows((other, asset, PLENTY) for other in others for asset in stock)
    with (folder / "trades.csv").open("w") as file:
        rows, at = csv.writer(file), 0.0
        file.write("at_ms,maker,taker,maker_asset,maker_amount,taker_asset,taker_amount\n")
        while (at := at + rng.expovariate(plan.rate)) < plan.seconds:
            amount = int(LARGEST_TRADE / 1000 ** rng.random())
            market = rng.choices(markets, [1 / rank for rank in markets])[0]
            gives, gets = rng.sample([0, market], 2)
            if stock[gives] < amount:
                gives, gets = gets, gives
            if stock[gives] < amount:
                continue
            stock[gives] -= amount
            stock[gets] += amount
            sides = [(BUSY, gives), (rng.choice(others), gets)]
            (maker, made), (taker, taken) = sides[::-1] if is_taker else sides
            rows.writerow([int(at * 1000), maker, taker, made, amount, taken, amount])
