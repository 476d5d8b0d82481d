# `replace` says that an open order has ended

A model found it on real processes, in 0.5.0.

**How it showed.** One device spent an order's proceeds while another replaced it. That was refused as `order_ended`, and the order stayed open.

**Cause, traced by reading.** Freeing the proceeds gives the order a new row. The desk takes the decline for the old row as the order's end.

**Fix.** After that decline the desk lists the rows, and signs again on the order's new one. It refuses the call only once it has seen the order end.

**Test.** `tests/repro/open_order_called_ended.py`.
