# A CCXT bot can place nothing for good once another program's guarded feed has closed

A language model found this. It takes plain use: two bots on one daemon, as `docs/tokens.md` suggests.

- **How it showed.** A maker with `cancel_on_disconnect` stops. That also ends the CCXT bot's stop-loss, as documented. Every later
  `create_order` of the CCXT bot raises `InvalidOrder`, so it cannot place the stop again. A new exchange object can. The asyncio and
  streaming classes do the same (seen by hand). The daemon has no idle timeout, so by reading it lasts until the bot restarts or another guarded feed is open.
- **Cause.** `Client._headers_in` (`clients/python/src/veilmarket/client.py`) sends no `Veil-Session` without a session. `Sessions::feed_of` then dates the caller by
  its pooled connection, and `Clerk::origin_of` (`crates/wallet/src/trader/answering.rs`) gives `EndedSession` for as long as that connection lives.
- **FAIL line.** `FAIL: for 20 s after another program's feed had closed, all 19 orders of the CCXT bot were refused: InvalidOrder: veilmarket: its session had cancel on disconnect, and has ended; open a new feed or a new connection`

**Fix.** The CCXT classes send `Veil-Session: none`, as they rely on no feed. The typed client does not, because another object's feed may be its guard. The script passes.

**Cost.** None.

**Test.** `ccxt_locked_out_by_other_guard.py`.
