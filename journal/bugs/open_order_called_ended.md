# `replace` says that an open order has ended

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** One device spent an order's proceeds while another replaced it. That was refused as `order_ended`, and the order stayed open.

**Cause, traced by reading.** Freeing the proceeds gives the order a new row. The desk takes the decline for the old row as the order's end.

**Test.** `tests/repro/open_order_called_ended.py`, which is expected to fail.
