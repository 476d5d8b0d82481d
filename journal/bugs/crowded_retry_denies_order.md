# A retry that got 429 said that an open order had not been placed

A model found it on real processes, in 0.6.0-dev.

**Promise.** C8 and C12: after any error but `RequestTimeout` or `OutcomeUnknown`, a call has not taken effect.

**How it showed.** An asyncio bot with a limited token and a `timeout` of 2 s sent 300 orders in 3 s, and read a price with each, while the exchange hung for those 3 s. Dozens of calls raised `BadRequest`, with no `client_order_id`, and their orders were open on the book. A bot that places them again sells twice. With the daemon's own token, none was denied.

**Cause, by reading.** A limited token has at most 256 connections, and `require_token` in `crates/cli/src/wallet/serve/access.rs` answers a further one with 429 before it looks at the request. `error_of` in `clients/python/src/veilmarket/client.py` makes every unlisted 4xx `Malformed`. The retry loop of `Client.call` keeps the first attempt in doubt only for `NoOutcome`, `Unavailable` and `Denied`, so the retry's 429 becomes the call's outcome. `Client.repeating` has the same gap. The client opens connections without limit, so any stall fills the seats. The page is right: it believes only 400 and 409 from a retry.

**Fix.** The client takes 429 for `Unavailable`, which speaks of one attempt alone.

**Test.** `tests/repro/crowded_retry_denies_order.py`.
