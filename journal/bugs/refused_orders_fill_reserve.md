# Refused orders used up a sequencer's reserve of disk

A model found it on real processes, in release 0.7.0.

**How it showed.** Makers went on quoting while trades were refused for lack of disk. The sequencer had filled its last 1,000 MiB after 203 s, and stopped, so nobody could cancel.

**Cause.** A maker whose quote is refused signs a new order for each change. Each is logged, and its id is stored for good. The log was also cut one snapshot late, so it alone could take the whole reserve.

**Fix.** While the sequencers have no room, an exchange asks each stream for 200 ms between new orders, and passes on 20 a second in all. The rest fail as overloaded, which stores nothing. A replica that is short also [takes its snapshots early](restarted_sequencer_fills_disk.md), and cuts its log to the latest.

**Cost.** A busy wallet hears that the exchange is overloaded for most of its orders, and the true cause for only some. The 20 refusals a second still store their ids, so the reserve lasts long but not for ever.

**Test.** `tests/repro/refused_orders_fill_reserve.py`, and the test in the exchange's `overload` module.
