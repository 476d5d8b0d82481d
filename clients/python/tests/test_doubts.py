"""A call that got no answer must never be reported as one that has not taken effect."""

import asyncio
import socket
import time
import uuid
from collections.abc import Iterator
from typing import Any, cast

import ccxt
import pytest
from harness import PATIENCE_SECONDS, TOKEN

from veilmarket import OutcomeUnknown, Refused, Unavailable, Wallet, new_request_id
from veilmarket.ccxt import veilmarket
from veilmarket.ccxt.base import class_of
from veilmarket.client import NoOutcome, error_of
from veilmarket.schemas import ErrorRow


@pytest.fixture
def port() -> Iterator[socket.socket]:
    """It refuses connections until it listens, and then takes calls and answers none."""
    with socket.socket() as port:
        port.bind(("127.0.0.1", 0))
        yield port


def url_of(port: socket.socket) -> str:
    return f"http://127.0.0.1:{port.getsockname()[1]}"


def hasty(port: socket.socket) -> veilmarket:
    urls = {"api": url_of(port)}
    return veilmarket({"urls": urls, "token": TOKEN, "timeout": 3000, "options": {"repeatFor": 0}})


def test_a_blocking_call_in_the_handler_of_a_refusal_is_judged_alone(port: socket.socket) -> None:
    with pytest.raises(ccxt.RequestTimeout):
        try:
            hasty(port).fetch_balance()
        except ccxt.ExchangeNotAvailable:
            port.listen()
            hasty(port).cancel_all_orders()


def test_an_async_call_in_the_handler_of_a_refusal_is_judged_alone(port: socket.socket) -> None:
    async def run() -> None:
        async with Wallet(url_of(port), TOKEN, repeat_for=0) as wallet:
            try:
                await wallet.set_quotes([])
            except Unavailable:
                port.listen()
                wallet.timeout = 1
                await wallet.cancel(request_id="second", all=True)

    with pytest.raises(OutcomeUnknown, match="second"):
        asyncio.run(run())


def test_a_change_with_no_request_id_of_its_own_is_in_doubt(port: socket.socket) -> None:
    async def send_batch() -> None:
        async with Wallet(url_of(port), TOKEN, timeout=1, repeat_for=0) as wallet:
            calls = [{"cancel": {"request_id": "inner", "all": True}}]
            await wallet.call("POST", "/batch", {"calls": calls})

    port.listen()
    with pytest.raises(OutcomeUnknown):
        asyncio.run(send_batch())
    with pytest.raises(ccxt.RequestTimeout):
        hasty(port).cancel_all_orders_after(0)


def test_a_repeat_that_cannot_connect_leaves_the_outcome_unknown(port: socket.socket) -> None:
    async def run() -> None:
        async with Wallet(url_of(port), TOKEN, timeout=1, repeat_for=0) as wallet:
            port.listen()
            for _ in range(2):
                with pytest.raises(OutcomeUnknown):
                    await wallet.cancel(request_id="first", all=True)
                port.close()
                wallet.timeout = PATIENCE_SECONDS
            with pytest.raises(Unavailable):
                await wallet.set_quotes([])

    asyncio.run(run())


def test_an_id_that_the_caller_chose_may_have_been_sent_by_an_earlier_run(
    port: socket.socket,
) -> None:
    async def run() -> None:
        async with Wallet(url_of(port), TOKEN, repeat_for=0) as wallet:
            await wallet.cancel(request_id=new_request_id(), all=True)

    with pytest.raises(OutcomeUnknown):
        asyncio.run(run())
    with pytest.raises(ccxt.RequestTimeout):
        hasty(port).create_limit_buy_order("A/B", 1, 1, {"clientOrderId": "saved"})
    with pytest.raises(ccxt.ExchangeNotAvailable):
        hasty(port).create_limit_buy_order("A/B", 1, 1)


def test_a_busy_wallet_says_nothing_of_an_earlier_run_with_a_chosen_id(port: socket.socket) -> None:
    async def run() -> None:
        async with Wallet(url_of(port), TOKEN) as wallet:
            for id, code, error in [
                ("saved", "busy", OutcomeUnknown),
                (wallet.fresh_id(), "busy", Unavailable),
                ("other", "timeout", Unavailable),
            ]:
                with pytest.raises(error), wallet.repeating(id, [id]):
                    raise error_of(503, "try again", cast(ErrorRow, {"code": code}))

    asyncio.run(run())


def test_only_the_first_attempt_with_an_id_of_its_own_says_that_it_is_the_first() -> None:
    claims: list[bool] = []

    class Silent(Wallet):
        async def _attempt(self, *call: Any) -> Any:
            claims.append(call[-1].get("Veil-First-Attempt") == "true")
            if len(claims) == 1:
                raise NoOutcome("the wallet did not answer")

    async def run() -> None:
        async with Silent("http://127.0.0.1:1", TOKEN) as wallet:
            own = wallet.fresh_id()
            for id in own, own, wallet.new_request_id(), wallet.fresh_id():
                await wallet.call("POST", "/orders", {"request_id": id})

    asyncio.run(run())
    assert claims == [True, False, False, False, True]


def test_a_new_id_has_its_date() -> None:
    before, id, after = time.time_ns(), uuid.UUID(new_request_id()), time.time_ns()
    assert (id.version, id.variant) == (7, uuid.RFC_4122)
    assert before // 10**6 <= id.int >> 80 <= after // 10**6


@pytest.mark.parametrize(
    ("wait", "error"), [(500, ccxt.OperationFailed), (None, ccxt.InvalidOrder)]
)
def test_only_a_refusal_that_passes_is_worth_another_try(wait: int | None, error: type) -> None:
    details = cast(ErrorRow, {"code": "operator_unavailable", "retry_after_ms": wait})
    assert class_of(Refused("no prover is working", details)) is error


def test_a_batch_or_a_ccxt_cancel_stays_in_doubt_when_its_repeat_cannot_connect(
    port: socket.socket,
) -> None:
    bot = hasty(port)

    async def run() -> None:
        async with Wallet(url_of(port), TOKEN, timeout=1, repeat_for=0) as wallet:
            port.listen()
            for _ in range(2):
                with pytest.raises(OutcomeUnknown):
                    calls = [{"cancel": {"request_id": "inner", "all": True}}]
                    await wallet.call("POST", "/batch", {"calls": calls})
                with pytest.raises(ccxt.RequestTimeout):
                    bot.cancel_order("1")
                port.close()

    asyncio.run(run())


def test_too_many_connections_say_nothing_of_an_earlier_attempt() -> None:
    assert isinstance(error_of(429, "too many connections"), Unavailable)
