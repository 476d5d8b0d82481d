# The Python client

Release 0.4.0 had no client outside Rust, and bots are mostly written for CCXT. The choices below were reasoned, and only the chosen options were built.

## One body for both of CCXT's forms

CCXT generates its blocking classes from its asynchronous ones. Here each operation is one coroutine over a client, and the blocking class runs it with a single `send`, as its client never suspends.
Two copies were dropped as they would drift. A hidden event loop was dropped as it needs a thread to work inside a notebook.

The client does not use CCXT's `fetch`, which logs the request's headers, and so the token. It also reports a refused connection and a broken one alike, and only the first proves that nothing was sent.

## Client ids

A client id is the call's request id, which already decides the order's id. So finding an order by it needs no index, and works in any folder of the phrase.
The way back cannot be computed, so the desk keeps the request id with the order. A map inside the client was dropped, because a bot needs the ids most after it has restarted.

## What it will not make up

A ticker has no `last`, though many scripts read it. The middle price in its place would pass for a trade. An order book's amounts are `None` for the same reason.
A list of orders that the sequencers have not confirmed is an error, and so is a parameter that the client would ignore.

## Streams

A stream keeps what is unread, and hands it over only as a call returns, so a cancelled call loses nothing. When 10,000 updates are unread it stops reading, and does not drop any.
After a break, trades resume from their sequence number, and orders are compared with a fresh list.

`set_quotes` is not repeated. A repeat would come on a new connection, which the daemon cannot tell from that of a bot that has noticed its feed close.
