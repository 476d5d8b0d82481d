# The repeat of a batch or of a CCXT cancel says that it has not taken effect

A model found it on real processes, in 0.6.0-dev.

**Promise.** C8 and C12. `docs/python.md` says that a repeat which cannot reach the wallet "raises `RequestTimeout` again", unless the program has restarted.

**How it showed.** The daemon died just after it had sent a batch's order and a cancel. Both calls ended as unknown, and both took effect. The same client objects repeated them unchanged, as the manual says, and got `Unavailable` and `ExchangeNotAvailable`, which mean that nothing took effect. The same order through `place`, and the same cancel through `Wallet.cancel`, stayed unknown.

**Cause, by reading.** `Client.call` in `clients/python/src/veilmarket/client.py` remembers a doubt only under the body's own `request_id`. A batch has its ids further in, and `/cancel-after` has none. `cancel_order` and `cancel_all_orders` in `ccxt/trading.py` draw a new id for each call, so their repeat is never recognized. The known issue covers only a program that has restarted.

**Fix.** The client remembers a doubt under every request id in the call. A call with none, and a CCXT cancel, is remembered by its terms until it is done.

**Test.** `tests/repro/repeated_batch_denied.py`.
