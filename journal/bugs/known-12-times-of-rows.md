# Rows of a history had wrong times

The outside checker in `tests/promises`, which a model wrote, found both kinds.

| How it showed | Cause | Fix | Test in `tests/repro` |
|---|---|---|---|
| The fills of resting orders were 15 s early | Only the daemon asked the exchange when a fill was made. A command used the time at which the batch opened | Every command asks, for the fills that it has no time for | `fill_dated_by_its_batch.py` |
| Rows were an hour wrong | A block took its time from the leading replica's clock | It takes the median of the replicas' clocks. Of two, it takes the one nearer to the chain's pace | `ledger_clock_misdates_rows.py` |

The clocks ride on the replicas' existing calls about disk space. The ledger still says nothing of when a trade was made.

**Cost.** Two more questions to the exchange for each order with new fills.

**Open.** A taken offer has no exchange, and a restored wallet does not know its ended orders. Those rows keep their batch's time.
