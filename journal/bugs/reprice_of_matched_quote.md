# A setting within `limit` was done with less than `amount` open

A model that tested the real programs found it.

**How it showed.** A quote of 1 ETH was set again while a fill of 0.9 waited for its receipt. The setting was `done` under the old id, with 0.1 open.

**Cause.** The daemon moves a quote without signing if it knows of no fill, and the exchange moved an order whatever it had traded.

**Fix.** The daemon sends `RepriceWhole`, which the exchange rejects from the order's first match on. It then cancels the quote and signs a new one, as after any rejection.

**Tests.** `tests/repro/reprice_of_matched_quote.py` and `a_repricing_of_the_whole_order_is_rejected_from_its_first_match_on`.

**Cost.** A new request. Such a setting waits for the fill, as a signed one does.

**What would not do.** The daemon could ask for the order's report after each move, and sign anew if that has a fill. It cannot tell a fill just before the move from one just after, so it would sometimes sell more than `amount`.

**Since the order table.** A quote keeps its id. `tests/repro/reprice_of_matched_quote.py` has a fill overtake the setting, and then buys all that is open.
