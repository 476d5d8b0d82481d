import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import ccxt
import pytest
from harness import MARKET, Daemon, eventually, lossy_link

from veilmarket.ccxt import veilmarket


def limit(side: str, amount: float, price: float, **params: Any) -> dict[str, Any]:
    terms = {"symbol": MARKET, "type": "limit", "side": side, "amount": amount, "price": price}
    return terms | {"params": params}


def test_candles_have_the_midpoint_and_no_volume(exchange: veilmarket) -> None:
    market = "T500/USDC"
    exchange.create_order(market, "limit", "buy", 10, 3.01)
    exchange.create_order(market, "limit", "sell", 10, 3.02)
    eventually(lambda: [it[4:] for it in exchange.fetch_ohlcv(market, limit=1)] == [[3.015, None]])
    start = exchange.fetch_ohlcv(market, "1d", 0)[0][0]
    assert start % 86_400_000 == 0 and abs(exchange.fetch_time() - start) < 2 * 86_400_000
    assert exchange.fetch_ohlcv(market, "1d", params={"until": start - 1}) == []
    assert exchange.fetch_ohlcv(market, "1d", params={"until": start})[0][0] == start
    assert exchange.fetch_ohlcv(market, "1d", start + 2 * 86_400_000) == []
    with pytest.raises(ccxt.BadRequest):
        exchange.fetch_ohlcv(market, "7m")
    with pytest.raises(ccxt.BadSymbol):
        exchange.fetch_ohlcv("NONE/USDC")


def test_the_fee_that_is_told_is_the_one_that_is_paid(
    exchange: veilmarket, other: veilmarket
) -> None:
    other.create_order(MARKET, "limit", "sell", 0.1, 2000)
    paid = exchange.create_order(MARKET, "limit", "buy", 0.1, 2000)["fee"]["cost"]
    told = [
        exchange.calculate_fee(MARKET, "limit", "buy", 0.1, 2000, role)["cost"]
        for role in ("taker", "maker")
    ]
    assert told == [paid, 0] and paid > 0
    assert float(exchange.fetch_trading_fee(MARKET)["info"]["taker_fee"]["amount"]) == paid
    assert exchange.fetch_status()["status"] == "ok"
    assert abs(exchange.fetch_time() / 1000 - time.time()) < 60


def test_each_call_of_a_batch_has_its_own_outcome_and_takes_effect_once(
    daemon: Daemon, exchange: veilmarket
) -> None:
    wanted = [limit("buy", 1, 900), limit("sell", 10**6, 9000), limit("sell", 1, 9000)]
    with lossy_link(daemon, 1) as link:
        orders = veilmarket(daemon.config(link.port, timeout=3000)).create_orders(wanted)
    assert [it["status"] for it in orders] == ["open", "rejected", "open"]
    assert orders[1]["info"]["error"]["code"] in ("insufficient_funds", "refused_earlier")
    ids = [orders[0]["id"], orders[2]["id"]]
    assert sorted(it["id"] for it in exchange.fetch_open_orders()) == sorted(ids)
    with pytest.raises(ccxt.BadSymbol):
        exchange.cancel_orders(ids, "BTC/USDC")
    ended = exchange.cancel_orders([*ids, "no id"])
    assert [it["status"] for it in ended] == ["canceled", "canceled", None]
    assert exchange.fetch_open_orders() == []


def test_a_batch_with_no_answer_names_its_ids(daemon: Daemon, exchange: veilmarket) -> None:
    with lossy_link(daemon, 1) as link, pytest.raises(ccxt.RequestTimeout) as raised:
        config = daemon.config(link.port, timeout=3000, options={"repeatFor": 0})
        veilmarket(config).create_orders([limit("buy", 1, 900), limit("buy", 1, 901)])
    first, second = raised.value.client_order_ids
    again = [limit("buy", 1, 900, clientOrderId=first), limit("buy", 1, 901, clientOrderId=second)]
    assert [it["status"] for it in exchange.create_orders(again)] == ["open", "open"]
    assert len(exchange.fetch_open_orders()) == 2


def test_an_unchanged_program_finds_the_exchange_by_its_name(tmp_path: Path) -> None:
    (program := tmp_path / "bot.py").write_text(
        "import sys, ccxt.pro\nprint(getattr(ccxt.pro, sys.argv[1])().name, __name__)"
    )
    line = [sys.executable, "-m", "veilmarket.run", str(program), "veilmarket"]
    assert subprocess.check_output(line, text=True) == "Veilmarket __main__\n"
