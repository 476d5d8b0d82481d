"""The blocking exchange. CCXT's own checks judge its structures."""

from decimal import Decimal
from typing import Any

import ccxt
import pytest
from ccxt.test.exchange import base as conventions
from harness import MARKET, Daemon, eventually, lossy_link

from veilmarket.ccxt import veilmarket


def checked(exchange: veilmarket, order: dict[str, Any]) -> dict[str, Any]:
    conventions.test_order(exchange, {}, "fetchOrder", order, MARKET, exchange.milliseconds())
    return order


def test_markets_are_listed_with_empty_books(exchange: veilmarket) -> None:
    markets = exchange.load_markets()
    assert {MARKET, "BTC/USDC"} <= markets.keys()
    for market in markets.values():
        conventions.test_market(exchange, {}, "fetchMarkets", market)
    assert markets[MARKET]["limits"]["cost"]["min"] == 1
    assert exchange.priceToPrecision(MARKET, 1999.9999999998) == "2000"
    assert exchange.priceToPrecision(MARKET, 0.0123456) == "0.012346"
    for name, is_supported in exchange.has.items():
        if is_supported is True and name.startswith(("fetch", "create", "cancel", "edit")):
            assert callable(getattr(exchange, name))


def test_any_two_tokens_make_a_market(exchange: veilmarket) -> None:
    assert "T500/ETH" not in exchange.load_markets()
    assert exchange.create_limit_sell_order("T500/ETH", 100, 0.5)["status"] == "open"
    assert {MARKET, "T500/ETH"} <= set(exchange.symbols)
    exchange.cancel_all_orders()
    assert "T500/ETH" in exchange.load_markets(reload=True)


def test_a_markets_tick_fits_its_price(exchange: veilmarket) -> None:
    def tick(symbol: str) -> float:
        return float(exchange.load_markets(reload=True)[symbol]["precision"]["price"])

    assert tick("BTC/USDC") == 1e-8
    exchange.create_limit_buy_order(MARKET, 1, 900)
    exchange.create_limit_buy_order("BTC/USDC", 100, 0.0356)
    eventually(lambda: (tick(MARKET), tick("BTC/USDC")) == (0.01, 1e-6))


def test_a_trigger_needs_a_price_to_tell_its_direction(exchange: veilmarket) -> None:
    with pytest.raises(ccxt.InvalidOrder, match="no direction"):
        exchange.create_limit_buy_order("BTC/ETH", 1, 90, {"triggerPrice": 80})


def test_an_order_is_created_edited_and_cancelled_by_client_ids(
    exchange: veilmarket, daemon: Daemon
) -> None:
    began = exchange.milliseconds()
    options = {"clientOrderId": "bid/1 &", "postOnly": True}
    order = checked(
        exchange, exchange.create_order(MARKET, "limit", "buy", 0.1 + 0.2, 900, options)
    )
    assert (order["status"], order["remaining"], order["timeInForce"]) == ("open", 0.3, "PO")
    assert abs(order["timestamp"] - began) < 60_000

    restarted = veilmarket(daemon.config())
    found = restarted.fetch_order_with_client_order_id("bid/1 &", MARKET)
    assert (found["id"], found["clientOrderId"]) == (order["id"], "bid/1 &")
    edited = restarted.edit_order(
        order["id"], MARKET, "limit", "buy", 0.5, 901, {"clientOrderId": "bid-2"}
    )
    [listed] = exchange.fetch_open_orders(MARKET)
    assert (listed["id"], listed["clientOrderId"], listed["price"]) == (edited["id"], "bid-2", 901)
    with pytest.raises(ccxt.InvalidOrder):
        exchange.edit_order(edited["id"], MARKET, "limit", "sell", 0.5, 901)

    assert (
        checked(exchange, exchange.cancel_order_with_client_order_id("bid-2"))["status"]
        == "canceled"
    )
    assert exchange.fetch_open_orders() == []
    assert {order["id"], edited["id"]} <= {
        order["id"] for order in exchange.fetch_canceled_orders(MARKET)
    }


def test_a_trade_shows_in_orders_trades_and_the_balance(
    exchange: veilmarket, other: veilmarket
) -> None:
    other.create_limit_buy_order(MARKET, 1, 1990)
    ask = other.create_limit_sell_order(MARKET, 1, 2000)
    eventually(lambda: exchange.fetch_ticker(MARKET)["ask"] == 2000)
    conventions.test_ticker(exchange, {}, "fetchTicker", exchange.fetch_ticker(MARKET), MARKET)
    assert exchange.fetch_order_book(MARKET)["bids"] == [[1990, None]]
    assert exchange.fetch_l2_order_book(MARKET)["bids"] == [[1990, None]]
    assert other.fetch_balance()["ETH"]["used"] == 1
    before = exchange.fetch_balance()

    killed = exchange.create_limit_buy_order(MARKET, 2, 2000, {"timeInForce": "FOK"})
    assert (killed["status"], killed["filled"], killed["timeInForce"]) == ("expired", 0, "FOK")
    with pytest.raises(ccxt.OrderImmediatelyFillable):
        exchange.create_post_only_order(MARKET, "limit", "buy", 1, 2000)
    order = checked(exchange, exchange.create_market_buy_order(MARKET, 1))
    assert (order["type"], order["status"], order["cost"]) == ("market", "closed", 2000)
    [trade] = exchange.fetch_order_trades(order["id"])
    conventions.test_trade(
        exchange, {}, "fetchMyTrades", trade, MARKET, exchange.milliseconds(), False
    )
    assert (trade["amount"], trade["price"], trade["takerOrMaker"]) == (1, 2000, "taker")
    assert trade["fee"]["cost"] == order["fee"]["cost"] == 0.0008
    assert exchange.fetch_my_trades(MARKET, limit=1) == [trade]
    assert exchange.fetch_my_trades(MARKET, since=trade["timestamp"] + 1) == []
    after = exchange.fetch_balance()
    conventions.test_balance(exchange, {}, "fetchBalance", after)
    assert after["total"]["ETH"] - before["total"]["ETH"] == 1
    assert before["USDC"]["free"] - after["USDC"]["free"] == 2000
    with pytest.raises(ccxt.OrderNotFound):
        other.cancel_order(ask["id"])

    stop = exchange.create_stop_limit_order(MARKET, "sell", 1, 1800, 1900)
    assert (stop["status"], stop["filled"], stop["triggerPrice"]) == ("open", 0, 1900)


def test_a_cancel_leaves_an_order_of_another_market(exchange: veilmarket, daemon: Daemon) -> None:
    id = exchange.create_limit_buy_order(MARKET, 1, 900, {"clientOrderId": "in ETH"})["id"]
    for bot in exchange, veilmarket(daemon.config()):
        with pytest.raises(ccxt.BadSymbol):
            bot.cancel_order(id, "BTC/USDC")
        with pytest.raises(ccxt.BadSymbol):
            bot.cancel_order_with_client_order_id("in ETH", "BTC/USDC")
    assert exchange.fetch_order(id)["status"] == "open"
    assert exchange.cancel_order(id, MARKET)["status"] == "canceled"


def test_prices_round_in_their_owners_favour(exchange: veilmarket) -> None:
    bid = exchange.create_limit_buy_order(MARKET, 1, 900.009)
    assert bid["price"] == 900
    assert exchange.edit_order(bid["id"], MARKET, "limit", "buy", 1, 901.009)["price"] == 901
    assert exchange.create_limit_sell_order(MARKET, 1, 3000.001)["price"] == 3000.01
    assert exchange.create_limit_buy_order(MARKET, 1, 899.9999999999999)["price"] == 900
    stop = exchange.create_stop_limit_order(MARKET, "sell", 1, 700.001, 800.009)
    assert (stop["price"], stop["info"]["stop"]) == (700.01, "800")
    assert exchange.fetch_order(stop["id"])["triggerPrice"] == 800.009


def test_a_new_stop_that_has_traded_is_left_for_the_bot_to_fetch(
    exchange: veilmarket, other: veilmarket, daemon: Daemon
) -> None:
    other.create_limit_buy_order(MARKET, 1, 1990)
    # The repeat of a lost answer finds the stop filled.
    with lossy_link(daemon, losses=1) as link:
        bot = veilmarket(daemon.config(link.port, timeout=3000))
        stop = bot.create_limit_sell_order(MARKET, 1, 1900, {"stopLossPrice": 2000})
    assert (stop["status"], stop["filled"]) == (None, 1)
    assert exchange.fetch_order(stop["id"])["status"] == "closed"


def test_tickers_of_another_type_of_market_are_none(exchange: veilmarket) -> None:
    assert MARKET in exchange.fetch_tickers(None, {"type": "spot"})
    assert exchange.fetch_tickers(None, {"type": "swap"}) == {}


def test_a_trigger_that_is_reached_is_refused_unless_it_is_a_repeat_or_a_stop_loss(
    exchange: veilmarket, other: veilmarket
) -> None:
    other.create_limit_sell_order(MARKET, 1, 2300)
    ask = other.create_limit_sell_order(MARKET, 1, 2000)
    eventually(lambda: exchange.fetch_ticker(MARKET)["ask"] == 2000)
    options = {"triggerPrice": 2200, "clientOrderId": "breakout"}
    first = exchange.create_limit_buy_order(MARKET, 1, 900, options)
    other.cancel_order(ask["id"])
    eventually(lambda: exchange.fetch_ticker(MARKET)["ask"] == 2300)
    assert exchange.create_limit_buy_order(MARKET, 1, 900, options)["id"] == first["id"]
    with pytest.raises(ccxt.OrderImmediatelyFillable):
        exchange.create_limit_buy_order(MARKET, 1, 900, {"triggerPrice": 2200})
    stop_loss = exchange.create_limit_buy_order(MARKET, 1, 900, {"stopLossPrice": 2200})
    assert stop_loss["status"] == "open"


@pytest.mark.parametrize(
    ("error", "terms"),
    [
        (ccxt.BadSymbol, ("ETH/NOPE", "limit", "buy", 1, 900)),
        (ccxt.InsufficientFunds, (MARKET, "limit", "sell", 10_000, 3000)),
        (ccxt.InvalidOrder, (MARKET, "limit", "buy", float("nan"), 900)),
        (ccxt.InvalidOrder, (MARKET, "limit", "BUY", 1, 900)),
        (ccxt.ArgumentsRequired, (MARKET, "limit", "buy", 1)),
        (ccxt.NotSupported, (MARKET, "limit", "buy", 1, 900, {"takeProfitPrice": 950})),
    ],
)
def test_a_bad_order_raises_the_usual_error(exchange: veilmarket, error: Any, terms: Any) -> None:
    with pytest.raises(error):
        exchange.create_order(*terms)
    assert exchange.fetch_open_orders() == []


def test_other_failures_raise_the_usual_errors(exchange: veilmarket, daemon: Daemon) -> None:
    with pytest.raises(ccxt.OrderNotFound):
        exchange.fetch_order("0123456789abcdef")
    with pytest.raises(ccxt.OrderNotFound):
        exchange.fetch_order_with_client_order_id("never used")
    with pytest.raises(ccxt.AuthenticationError):
        veilmarket(daemon.config(token="wrong")).fetch_balance()
    exchange.create_limit_buy_order(MARKET, 1, 900, {"clientOrderId": "once"})
    with pytest.raises(ccxt.DuplicateOrderId):
        exchange.create_limit_buy_order(MARKET, 2, 900, {"clientOrderId": "once"})
    daemon.kill()
    try:
        with pytest.raises(ccxt.ExchangeNotAvailable):
            exchange.create_limit_buy_order(MARKET, 1, 900)
    finally:
        daemon.start()


def test_a_call_that_times_out_takes_effect_once(exchange: veilmarket, daemon: Daemon) -> None:
    with lossy_link(daemon, losses=2) as link:
        order = veilmarket(daemon.config(link.port, timeout=3000)).create_limit_buy_order(
            MARKET, 1, 900
        )
        assert link.losses == 0
    assert [row["id"] for row in daemon.veil("orders")["orders"]] == [order["id"]]


def test_an_unknown_outcome_names_the_id_to_repeat(exchange: veilmarket, daemon: Daemon) -> None:
    with lossy_link(daemon, losses=1) as link:
        hasty = veilmarket(daemon.config(link.port, timeout=3000, options={"repeatFor": 0}))
        hasty.set_markets(exchange.load_markets())
        with pytest.raises(ccxt.RequestTimeout) as unknown:
            hasty.create_limit_buy_order(MARKET, 1, 900)
        order = exchange.create_limit_buy_order(
            MARKET, 1, 900, {"clientOrderId": unknown.value.client_order_id}
        )
    assert [row["id"] for row in daemon.veil("orders")["orders"]] == [order["id"]]


@pytest.mark.parametrize("price", [None, 2100])
@pytest.mark.parametrize("slippage", [0, "0.0", Decimal("0.000"), 1e-9, "1e-2", 0.999])
def test_any_fraction_is_a_slippage(
    exchange: veilmarket, other: veilmarket, slippage: Any, price: int | None
) -> None:
    other.create_limit_sell_order(MARKET, 0.1, 2100)
    eventually(lambda: exchange.fetch_ticker(MARKET)["ask"] == 2100)
    order = exchange.create_order(MARKET, "market", "buy", 0.1, price, {"slippage": slippage})
    assert (order["filled"], order["average"]) == (0.1, 2100)
    assert float(order["info"]["limit"]) <= 2100 * (1 + float(slippage))
