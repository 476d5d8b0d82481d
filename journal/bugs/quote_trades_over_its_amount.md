# A quote that was set to 2 ETH sold 11

A model found it on real processes, in 0.5.0.

**How it showed.** A maker moved its ask just after the exchange had matched an order that the log then declined.

**Cause.** The answer to a `Set` counted matches in flight as traded. The desk then took real fills at the new price for those matches, and added them back to the quote.

**Fix.** The book holds the answer until the log has judged the earlier matches, and counts only those that it took. The desk believes only the answer to the first `Set` that could trade for a setting, since a later one counts that setting's own fills. [The decision](../fills-of-a-setting.md) has the other designs.

**Test.** `tests/repro/quote_trades_over_its_amount.py`, `a_match_that_the_log_declines_adds_nothing_to_the_next_setting` in `crates/order-sim/tests/orders/settings.rs`, and `the_answer_to_a_setting_counts_only_the_earlier_matches_that_the_log_has_taken` in the book's tests.

**Cost.** A `Set` that finds fills in flight is answered one round trip to the log later. It still takes effect at once. This was not timed. The fix needs the exchange to be upgraded.
