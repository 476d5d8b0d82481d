# A repeated setting was `done` though it never took effect

A model found it on real processes at 4594b78. An ask of 1 ETH had sold 0.9. A call set it to 1 ETH again at the same price, and got 504. Its repeat was `done`, with 0.1 ETH open, or none.

**Cause.** To learn what an interrupted call had done, the daemon compared the old order's market, side, size and price with the setting's. An order that was never touched can match all four.

**Fix.** The log now says when a change is about to move an order to another price, and only that price shows that it did. To set the same price again changes nothing at the exchange, so it counts as not done:
the old quote is cancelled, and the change is `refused`. The cancel's own report is read too, as a move that is still on its way can trade until then.

**Test.** `tests/repro/setting_taken_for_old_quote.py`.

**Cost.** A record in the daemon's log for each move. An interrupted setting of the same price loses its quote.

**Not taken.** A revision in each report would tell the same, but changes the wire and the exchange's stored book.

**Since the order table.** An exchange calls no gateway. `tests/repro/setting_taken_for_old_quote.py` has lost its mode `operator`, which hung one and which CI never ran.
