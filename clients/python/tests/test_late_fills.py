from collections.abc import Mapping
from typing import Any
from urllib.parse import parse_qsl, urlsplit

import pytest

from veilmarket.ccxt import veilmarket
from veilmarket.client import Client


class Record(Client):
    """A wallet whose fills have these times, in the order in which it found them."""

    def __init__(self) -> None:
        super().__init__("", "", 0, 0)
        self.times: list[int] = []
        self.approximate: set[int] = set()

    async def _attempt(
        self, method: str, target: str, body: str | None, headers: Mapping[str, str]
    ) -> Any:
        assert (method, urlsplit(target).path, body) == ("GET", "/fills", None)
        query = {name: int(value) for name, value in parse_qsl(urlsplit(target).query)}
        funds = {key: {"asset": "A", "amount": "1"} for key in ["base", "quote", "fee"]}
        fills = [
            {
                "sequence": number,
                "time": veilmarket.iso8601(time),
                "approximate_time": number in self.approximate,
                "market": "A/B",
                "side": "buy",
                **funds,
            }
            for number, time in enumerate(self.times, 1)
        ]
        page = fills[query["after"] :][: query["limit"]]
        return {"fills": page, "last": len(fills), "up_to_date": True}

    async def pause(self, seconds: float) -> None:
        raise AssertionError("every answer is current")


@pytest.mark.parametrize("goes_back", [False, True])
@pytest.mark.parametrize("limit", [None, 1, 2, 1500])
def test_paging_gives_each_fill_once_however_late_it_is_found(
    limit: int | None, goes_back: bool
) -> None:
    bot, record = veilmarket({"token": "any"}), Record()
    bot._wallet, bot.markets = record, {"A/B": {}}
    since, ids = 10, []
    for found in [9, 11, 20], [20], [15, 8], [14, 20, 21, 22, 23], [30] * 2000, [12] * 2000:
        record.times += found
        while page := bot.fetch_my_trades(None, since, limit):
            ids += [int(trade["id"]) for trade in page]
            assert len(ids) <= len(record.times)
            since = max(page[-1]["timestamp"] + 1, 0 if goes_back else since)
        assert sorted(ids) == [id for id, time in enumerate(record.times, 1) if time >= 10]


def test_a_bot_that_went_back_once_gets_a_still_earlier_fill_once() -> None:
    bot, record = veilmarket({"token": "any"}), Record()
    bot._wallet, bot.markets = record, {"A/B": {}}
    for time, since in (20, 10), (15, 21), (12, 16):
        record.times.append(time)
        assert [trade["timestamp"] for trade in bot.fetch_my_trades(None, since)] == [time]
    assert bot.fetch_my_trades(None, 16) == []


def test_a_trade_that_may_be_later_than_its_time_is_given_once() -> None:
    bot, record = veilmarket({"token": "any"}), Record()
    bot._wallet, bot.markets = record, {"A/B": {}}
    record.times, record.approximate = [5, 6, 20], {2}
    assert [trade["id"] for trade in bot.fetch_my_trades(None, 10)] == ["2", "3"]
    assert bot.fetch_my_trades(None, 21) == []
