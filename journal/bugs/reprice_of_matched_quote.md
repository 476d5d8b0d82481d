# A setting within `limit` can be done with less than `amount` open

A model that tested the release found it.

**How it shows.** A quote of 1 ETH is set again while a fill of 0.9 waits for its receipt. The setting is `done` under the old id, with 0.1 open. The fill is announced as usual, and the next setting puts the whole amount back.

**Cause.** The daemon moves a quote without signing if it knows of no fill. The exchange moves an order whatever it has traded, and answers with no report.

**Open.** No fix was built. It needs a repricing that the exchange rejects once the order has a fill, which is a new kind of request and of log entry.

**What would not do.** The daemon could ask for the order's report after each move, and sign anew if that has a fill. It cannot tell a fill just before the move from one just after, so it would sometimes sell more than `amount`.

**Test.** `tests/repro/reprice_of_matched_quote.py` is expected to fail.
