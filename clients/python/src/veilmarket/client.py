"""The wallet's calls, and the rule for repeating them. A subclass does the I/O."""

import json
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


def new_request_id() -> str:
    return uuid.uuid4().hex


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
    return kind(message, details)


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


class Client(ABC):
    """Amounts, prices and durations are strings, as `GET /openapi.json` describes."""

    def __init__(self, url: str, token: str, timeout: float, repeat_for: float) -> None:
        self.configure(url, token, timeout, repeat_for)
        # The latest feed with cancel on disconnect. The wallet places nothing for one that has ended.
        self._session_name: str | None = None
        self._doubted: OrderedDict[object, None] = OrderedDict()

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
    def repeating(self, request_id: str | None, names: Sequence[object] = ()) -> Iterator[None]:
        """A request whose outcome was unknown stays so when a repeat fails to get through.

        It is known by its id, or else by any of these `names`.
        """
        names = names if request_id is None else [request_id]
        try:
            yield
        except OutcomeUnknown:
            self._doubted.update(dict.fromkeys(names))
            while len(self._doubted) > DOUBTS_REMEMBERED:
                self._doubted.popitem(last=False)
            raise
        except (Unavailable, Denied) as error:
            if any(name in self._doubted for name in names):
                raise OutcomeUnknown(request_id, error) from error
            if request_id is not None and not (error.details and isinstance(error, Unavailable)):
                # Only the wallet could tell whether another run of the program has used the id.
                caveat = f"if {request_id} was sent before, that call's outcome is still unknown"
                error.args = (f"{error}; {caveat}",)
            raise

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
            return await self._persist(method, target, text, request_id, repeat)

    async def _persist(
        self, method: str, target: str, text: str | None, request_id: str | None, repeat: bool
    ) -> Any:
        session = self._session_name
        try:
            return await self._attempt(method, target, text, self._headers_in(session))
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
                doubt = error
        if method == "GET":
            raise Unavailable(str(doubt), doubt.details)
        raise OutcomeUnknown(request_id, doubt)

    async def _get(self, path: str, **query: str | int | None) -> Any:
        return await self.call("GET", target_of(path, **query))

    async def markets(self) -> schemas.MarketsReport:
        return cast(schemas.MarketsReport, await self._get("/markets"))

    async def book(self, market: str, exchange: str | None = None) -> schemas.BookReport:
        return cast(schemas.BookReport, await self._get("/book", market=market, exchange=exchange))

    async def rules(self, market: str) -> schemas.RulesRow:
        return cast(schemas.RulesRow, await self._get("/rules", market=market))

    async def balance(self) -> schemas.BalanceReport:
        return cast(schemas.BalanceReport, await self._get("/balance"))

    async def history(self, last: int | None = None) -> schemas.HistoryReport:
        return cast(schemas.HistoryReport, await self._get("/history", last=last))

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
        return cast(schemas.DoneOrderDetails, await self.call("POST", "/orders", call))

    async def replace(self, **call: Unpack[schemas.ReplaceCall]) -> schemas.DoneOrderDetails:
        return cast(schemas.DoneOrderDetails, await self.call("POST", "/replace", call))

    async def cancel(self, **call: Unpack[schemas.CancelCall]) -> list[schemas.OrderRow]:
        """Returns the orders as they have ended, which may have been in another way first."""
        done = await self.call("POST", "/cancel", call)
        return cast(list[schemas.OrderRow], done.get("orders", [done]))

    async def set_quotes(
        self, quotes: Sequence[schemas.NewQuote], cancel: Sequence[str] = ()
    ) -> schemas.QuotesDone:
        """This is never repeated, as the prices would be stale. Set the names again instead."""
        call = {"request_id": new_request_id(), "set": quotes, "cancel": cancel}
        return cast(schemas.QuotesDone, await self.call("POST", "/quotes", call, repeat=False))
