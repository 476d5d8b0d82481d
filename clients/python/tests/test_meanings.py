"""What a bot takes from an order's status and amounts. These need no cluster."""

import random
from decimal import Decimal
from typing import Any, get_args

import pytest

from veilmarket import schemas
from veilmarket.ccxt import structures, veilmarket

MARKET = "WETH/USDC"


@pytest.fixture
def bot() -> veilmarket:
    bot = veilmarket({"token": "none"})
    rules = schemas.RulesRow(market=MARKET, halted=False, least="1", lot="0.000000000000000001")
    bot.set_markets([structures.market(bot, {"market": MARKET}, rules, [])])
    return bot


def order(bot: veilmarket, **terms: Any) -> dict[str, Any]:
    flags = dict.fromkeys(["fok", "ioc", "post_only", "at_market"], False)
    row: Any = {"id": "1", "market": MARKET, "side": "sell", "value": "99", **flags}
    return structures.order(bot, row | {"amount": "0.04975124", "filled": "0.02"} | terms)


def test_an_order_is_open_only_if_it_may_trade(bot: veilmarket) -> None:
    statuses = get_args(schemas.OrderStatus)
    shown_open = {it for it in statuses if order(bot, status=it)["status"] == "open"}
    assert shown_open == {"open", "unknown"}


def test_only_an_order_that_its_owner_has_ended_is_canceled(bot: veilmarket) -> None:
    ends = {it: order(bot, status="cancelled", cause=it) for it in get_args(schemas.EndCause)}
    canceled = {cause for cause, it in ends.items() if it["status"] == "canceled"}
    assert canceled == {"cancelled", "replaced", "disconnected", "timer_fired"}
    assert {it["status"] for it in ends.values()} == {"canceled", "expired"}


def test_a_filled_order_leaves_a_bot_nothing_that_it_cannot_sell(bot: veilmarket) -> None:
    assert order(bot, status="filled", filled="0.0497512")["remaining"] == 0
    assert order(bot, status="filled", filled="0.0497512", side="buy")["filled"] == 0.0497512
    assert order(bot, status="cancelled", cause="unmatched")["filled"] == 0.02


def test_a_balance_or_a_sum_of_fills_can_be_sent_back(bot: veilmarket) -> None:
    draw = random.Random(0)
    for _ in range(2000):
        amounts = [Decimal(draw.randrange(10**12, 10**24)).scaleb(-18) for _ in range(3)]
        held = Decimal(draw.randrange(10**12, 10 ** draw.randrange(13, 29))).scaleb(-18)
        funds = [{"asset": "WETH", "amount": f"{held:f}"}]
        report: Any = {"balances": funds, "available": funds}
        free = structures.balance(bot, report)["free"]["WETH"]
        assert Decimal(str(free)) <= held
        assert Decimal(bot.amount_in_steps(MARKET, "amount", free)) <= held
        bought = [bot.amount_in_steps(MARKET, "amount", float(it)) for it in amounts]
        sale = bot.amount_in_steps(MARKET, "amount", sum(map(float, bought)))
        assert Decimal(sale) <= sum(map(Decimal, bought))
