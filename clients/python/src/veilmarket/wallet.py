"""The client for asyncio."""

import asyncio
from collections.abc import AsyncIterator, Iterator, Mapping, Sequence
from contextlib import asynccontextmanager, contextmanager, nullcontext, suppress
from typing import Any, Self, cast

import aiohttp

from .client import (
    REPEAT_FOR_SECONDS,
    Client,
    error_of,
    new_request_id,
    result_of,
    silence,
    target_of,
)
from .errors import Unavailable
from .schemas import Message

HEARTBEAT_SECONDS = 10


class Wallet(Client):
    """A served wallet. Make it inside the event loop, and use it with `async with`.

    An attempt may take `timeout` seconds. A call with no outcome is repeated for `repeat_for` more.
    """

    def __init__(
        self, url: str, token: str, timeout: float = 15, repeat_for: float = REPEAT_FOR_SECONDS
    ) -> None:
        super().__init__(url, token, timeout, repeat_for)
        # With a limit on connections, a cancel could wait behind feeds and orders.
        self._session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
        self._open_guards: list[str] = []

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._session.close()

    async def _attempt(
        self, method: str, target: str, body: str | None, headers: Mapping[str, str]
    ) -> Any:
        request = self._session.request(method, self.url + target, data=body, headers=headers)
        try:
            async with asyncio.timeout(self.timeout), request as response:
                self._note_time(response.headers)
                return result_of(response.status, await response.read())
        except (aiohttp.ClientError, OSError) as error:
            has_connected = not isinstance(error, aiohttp.ClientConnectorError)
            raise silence(has_connected) from error

    async def pause(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    @asynccontextmanager
    async def feed(
        self,
        markets: Sequence[str] = (),
        after: int | None = None,
        quiet: bool = False,
        cancel_on_disconnect: bool = False,
    ) -> AsyncIterator[AsyncIterator[Message]]:
        """Opens the feed, whose messages end with `Unavailable`. Reading answers its pings.

        Once one with `cancel_on_disconnect` has ended, this object places nothing until it opens another.
        """
        guard = new_request_id() if cancel_on_disconnect else None
        target = target_of(
            "/feed",
            markets=",".join(markets),
            after=after,
            quiet=quiet,
            cancel_on_disconnect=cancel_on_disconnect,
        )
        try:
            async with asyncio.timeout(self.timeout):
                socket = await self._session.ws_connect(
                    self.url + target, headers=self._headers_in(guard), heartbeat=HEARTBEAT_SECONDS
                )
        except aiohttp.WSServerHandshakeError as error:
            # That error holds the request's headers, and so the token.
            raise error_of(
                error.status, f"the feed was refused with status {error.status}"
            ) from None
        except (aiohttp.ClientError, OSError) as error:
            raise Unavailable("the wallet did not open the feed") from error
        async with socket:
            with self._guarded_by(guard) if guard else nullcontext():
                yield Messages(socket)

    @contextmanager
    def _guarded_by(self, guard: str) -> Iterator[None]:
        self._open_guards.append(guard)
        self._session_name = guard
        try:
            yield
        finally:
            self._open_guards.remove(guard)
            self._session_name = self._open_guards[-1] if self._open_guards else guard


class Messages(AsyncIterator[Message]):
    """This is no generator, because a read that timed out would finish one."""

    def __init__(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        self._socket = socket

    async def __anext__(self) -> Message:
        # Reading answers pings, which fails once the wallet has closed the connection.
        with suppress(aiohttp.ClientError, OSError):
            async for frame in self._socket:
                if frame.type is aiohttp.WSMsgType.TEXT:
                    return cast(Message, frame.json())
        raise Unavailable("the feed has closed")
