"""The wallet's calls, and the rule for repeating them. A subclass does the I/O."""

import json
import secrets
import time
import uuid
from abc import ABC, abstractmethod
from collections import OrderedDict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any, Unpack, cast
from urllib.parse import quote, urlencode

from . import schemas
from .errors import Denied, Malformed, OutcomeUnknown, Refused, Unavailable, WalletError

REPEAT_FOR_SECONDS = 30.0
PAUSE_SECONDS = 0.25
DOUBTS_REMEMBERED = 10_000
ERRORS = {401: Denied, 403: Denied, 409: Refused, 429: Unavailable, 503: Unavailable}


class NoOutcome(WalletError):
    """One attempt has ended, and may have taken effect."""


def own_time_ms() -> int:
    return time.time_ns() // 1_000_000


def new_request_id() -> str:
    """Like `Client.new_request_id`, but dated by this machine's clock."""
    return id_dated(own_time_ms())


def id_dated(unix_ms: int) -> str:
    version, variant = 7, 0b10
    random = secrets.randbits(12) << 64 | secrets.randbits(62)
    return str(uuid.UUID(int=unix_ms << 80 | version << 76 | variant << 62 | random))


class FreshId(str):
    """An id that this package has just made, so no earlier run of the program has sent it."""

    is_sent = False


def mark_sent(ids: Sequence[str]) -> bool:
    """Returns whether these ids are known to go out for the first time."""
    unsent = [it for it in ids if isinstance(it, FreshId) and not it.is_sent]
    for it in unsent:
        it.is_sent = True
    return 0 < len(unsent) == len(ids)


def request_ids_in(part: object) -> Iterator[str]:
    """A batch has one for each of its calls."""
    if isinstance(part, Mapping):
        if isinstance(own := part.get("request_id"), str):
            yield own
        part = list(part.values())
    if isinstance(part, list | tuple):
        for inner in part:
            yield from request_ids_in(inner)


def target_of(path: str, **query: str | int | None) -> str:
    given = {
        name: json.dumps(value) if isinstance(value, bool) else value
        for name, value in query.items()
        if value is not None
    }
    return f"{path}?{urlencode(given)}" if given else path


def error_of(status: int, message: str, details: schemas.ErrorRow | None = None) -> WalletError:
    kind = ERRORS.get(status, Malformed if 400 <= status < 500 else NoOutcome)
    error = kind(message, details)
    error.status = status
    return error


def has_judged_id(error: WalletError) -> bool:
    """Whether the call came as far as the wallet, and that had time to find its id's earlier use."""
    is_busy = error.details is not None and error.details["code"] == "busy"
    return error.status not in (None, 401, 429) and not is_busy


def is_lasting(error: WalletError) -> bool:
    """Whether the wallet has refused the request for good, as it can for a limited token."""
    return error.details is not None and error.details.get("kind") == "refused"


def silence(has_connected: bool) -> WalletError:
    """Only a failure to connect proves that nothing was sent."""
    if not has_connected:
        return Unavailable("no wallet is served at that address")
    return NoOutcome("the wallet did not answer")


def result_of(status: int, body: bytes) -> Any:
    try:
        answer = json.loads(body)
        if status == 200:
            return answer
        raise error_of(status, answer["error"]["message"], answer["error"])
    except (ValueError, LookupError, TypeError):
        raise NoOutcome(f"the answer, with status {status}, is not a wallet's") from None


def is_open(result: schemas.BatchResult | None) -> bool:
    return result is None or result["status"] >= 500


def cancelled_rows(done: Mapping[str, Any]) -> list[schemas.OrderRow]:
    return cast(list[schemas.OrderRow], done.get("orders", [done]))


class Client(ABC):
    """Amounts, prices and durations are strings, as `GET /openapi.json` describes."""

    def __init__(self, url: str, token: str, timeout: float, repeat_for: float) -> None:
        self.configure(url, token, timeout, repeat_for)
        # The latest feed with cancel on disconnect. The wallet places nothing for one that has ended.
        self._session_name: str | None = None
        self._doubted: OrderedDict[object, None] = OrderedDict()
        self._log_ahead_ms = 0
        self._is_told_time = False

    def rely_on_no_feed(self) -> None:
        """Its calls then go on when another program's feed with cancel on disconnect has ended."""
        self._session_name = "none"

    def new_request_id(self) -> str:
        """A UUID of version 7. It has its date, so a wallet never takes a forgotten id for a new one.

        The date is by the sequencers' clock, once an answer of the wallet has shown that.
        """
        return id_dated(own_time_ms() + self._log_ahead_ms)

    def fresh_id(self) -> FreshId:
        return FreshId(self.new_request_id())

    def _note_time(self, headers: Mapping[str, str]) -> None:
        told = headers.get("Veil-Time", "")
        self._is_told_time = told.isdecimal()
        if self._is_told_time:
            self._log_ahead_ms = int(told) - own_time_ms()

    def configure(self, url: str, token: str, timeout: float, repeat_for: float) -> None:
        """Holds from the next attempt on."""
        self.url = url.rstrip("/")
        self.timeout = timeout
        self.repeat_for = repeat_for
        self._headers = {"Authorization": f"Bearer {token.strip()}"}

    def _headers_in(self, session: str | None) -> dict[str, str]:
        return self._headers | ({"Veil-Session": session} if session else {})

    @abstractmethod
    async def _attempt(
        self, method: str, target: str, body: str | None, headers: Mapping[str, str]
    ) -> Any:
        """Sends the call once, and returns its result."""

    @abstractmethod
    async def pause(self, seconds: float) -> None: ...

    @contextmanager
    def repeating(self, request_id: str | None, names: Sequence[object]) -> Iterator[None]:
        """A request whose outcome may be unknown stays so when a repeat fails to get through.

        It is known by any of these `names`. An earlier run may have sent an id that the caller chose.
        """
        try:
            yield
        except OutcomeUnknown:
            self._doubted.update(dict.fromkeys(names))
            while len(self._doubted) > DOUBTS_REMEMBERED:
                self._doubted.popitem(last=False)
            raise
        except (Unavailable, Denied) as error:
            if is_lasting(error):
                raise
            is_chosen = any(isinstance(it, str) and not isinstance(it, FreshId) for it in names)
            if any(it in self._doubted for it in names) or (is_chosen and not has_judged_id(error)):
                raise OutcomeUnknown(request_id, error) from error
            raise

    @contextmanager
    def preparing(self, chosen_id: str | None) -> Iterator[None]:
        """The reads before a call say nothing of an id that may have been sent before."""
        try:
            yield
        except (Unavailable, Denied) as error:
            if chosen_id is None:
                raise
            raise OutcomeUnknown(chosen_id, error) from error

    @contextmanager
    def repeating_unchanged(self, *terms: object) -> Iterator[None]:
        """The same for a call that has no id of its caller's. Once it is done, the next is a new one."""
        with self.repeating(None, [terms]):
            yield
        self._doubted.pop(terms, None)

    async def call(
        self, method: str, target: str, body: Mapping[str, Any] | None = None, repeat: bool = True
    ) -> Any:
        """Makes any call. One with no outcome is repeated unchanged, so it takes effect once."""
        text = None if body is None else json.dumps(body)
        request_id = body.get("request_id") if body else None
        ids = list(request_ids_in(body))
        with (
            self.repeating(request_id, ids)
            if ids
            else self.repeating_unchanged(method, target, text)
        ):
            return await self._persist(method, target, text, request_id, repeat, mark_sent(ids))

    async def _persist(
        self,
        method: str,
        target: str,
        text: str | None,
        request_id: str | None,
        repeat: bool,
        is_new: bool,
    ) -> Any:
        session = self._session_name
        # Only then can the wallet say that an order has failed without asking the sequencers.
        first = {"Veil-First-Attempt": "true"} if is_new else {}
        try:
            return await self._attempt(method, target, text, self._headers_in(session) | first)
        except NoOutcome as error:
            doubt: WalletError = error
        deadline = time.monotonic() + self.repeat_for
        while repeat and time.monotonic() < deadline:
            await self.pause(PAUSE_SECONDS)
            # A repeat stays in its call's session, so that it cannot outlast that one's cancel.
            session = session or self._session_name
            try:
                return await self._attempt(method, target, text, self._headers_in(session))
            # These speak of this attempt alone, and leave the first one in doubt.
            except (NoOutcome, Unavailable, Denied) as error:
                if is_lasting(error):
                    raise
                doubt = error
        if method == "GET":
            raise Unavailable(str(doubt), doubt.details)
        raise OutcomeUnknown(request_id, doubt)

    async def _post(self, path: str, call: Mapping[str, Any], repeat: bool = True) -> Any:
        return await self.call("POST", path, {"request_id": self.fresh_id(), **call}, repeat)

    async def _get(self, path: str, **query: str | int | None) -> Any:
        return await self.call("GET", target_of(path, **query))

    async def markets(self) -> schemas.MarketsReport:
        return cast(schemas.MarketsReport, await self._get("/markets"))

    async def book(self, market: str, exchange: str | None = None) -> schemas.BookReport:
        return cast(schemas.BookReport, await self._get("/book", market=market, exchange=exchange))

    async def candles(
        self,
        market: str,
        every: str = "1m",
        since: str | None = None,
        until: str | None = None,
        limit: int | None = None,
        exchange: str | None = None,
    ) -> schemas.CandlesReport:
        """The first page from `since`, or else the last."""
        span = {"since": since, "until": until, "limit": limit}
        report = await self._get("/candles", market=market, every=every, exchange=exchange, **span)
        return cast(schemas.CandlesReport, report)

    async def time_ms(self) -> int:
        """The Unix time by the sequencers' clock."""
        await self._get("/wallet")
        if not self._is_told_time:
            raise Unavailable("the wallet does not hear the sequencers' clock")
        return own_time_ms() + self._log_ahead_ms

    async def rules(self, market: str) -> schemas.RulesRow:
        return cast(schemas.RulesRow, await self._get("/rules", market=market))

    async def balance(self) -> schemas.BalanceReport:
        return cast(schemas.BalanceReport, await self._get("/balance"))

    async def history(
        self, last: int | None = None, since: str | None = None, until: str | None = None
    ) -> schemas.HistoryReport:
        report = await self._get("/history", last=last, since=since, until=until)
        return cast(schemas.HistoryReport, report)

    async def fills(self, after: int = 0, limit: int | None = None) -> schemas.FillsReport:
        return cast(schemas.FillsReport, await self._get("/fills", after=after, limit=limit))

    async def orders(
        self, all: bool = False, request_id: str | None = None, quotes: bool | None = None
    ) -> schemas.OrdersReport:
        """The open orders, or `all` that are known, or the one that a request has placed."""
        report = await self._get("/orders", all=all, request_id=request_id, quotes=quotes)
        return cast(schemas.OrdersReport, report)

    async def order(self, id: str) -> schemas.OrderDetails:
        return cast(schemas.OrderDetails, await self._get(f"/orders/{quote(id, safe='')}"))

    async def place(self, **call: Unpack[schemas.OrderCall]) -> schemas.DoneOrderDetails:
        return cast(schemas.DoneOrderDetails, await self._post("/orders", call))

    async def replace(self, **call: Unpack[schemas.ReplaceCall]) -> schemas.DoneOrderDetails:
        return cast(schemas.DoneOrderDetails, await self._post("/replace", call))

    async def cancel(self, **call: Unpack[schemas.CancelCall]) -> list[schemas.OrderRow]:
        """Returns the orders as they have ended, which may have been in another way first."""
        return cancelled_rows(await self._post("/cancel", call))

    async def batch(self, calls: Sequence[Mapping[str, Any]]) -> list[schemas.BatchResult]:
        """Each of the `calls` has its request id, and is repeated until it is done or refused."""
        results: dict[int, schemas.BatchResult] = {}
        ids, deadline = list(request_ids_in(calls)), time.monotonic() + self.repeat_for
        try:
            with self.repeating(None, ids):
                while left := [nth for nth in range(len(calls)) if is_open(results.get(nth))]:
                    if results and time.monotonic() >= deadline:
                        raise OutcomeUnknown(None, NoOutcome("some of its calls have no outcome"))
                    if results:
                        await self.pause(PAUSE_SECONDS)
                    try:
                        report = await self.call(
                            "POST", "/batch", {"calls": [calls[it] for it in left]}
                        )
                    except (Unavailable, Denied):
                        # That says nothing of the attempts before it.
                        if results:
                            continue
                        raise
                    results.update(zip(left, report["results"], strict=True))
        except OutcomeUnknown as error:
            error.request_ids = list(map(str, ids))
            raise
        return list(results.values())

    async def resume(self, ids: Sequence[str]) -> list[schemas.OrderRow]:
        """Lets suspended orders trade again. It is never repeated, as another break may come between."""
        done = await self._post("/orders/resume", {"ids": ids}, repeat=False)
        return cast(list[schemas.OrderRow], done["orders"])

    async def set_quotes(
        self, quotes: Sequence[schemas.NewQuote], cancel: Sequence[str] = ()
    ) -> schemas.QuotesDone:
        """This is never repeated, as the prices would be stale. Set the names again instead."""
        call = {"set": quotes, "cancel": cancel}
        return cast(schemas.QuotesDone, await self._post("/quotes", call, repeat=False))
