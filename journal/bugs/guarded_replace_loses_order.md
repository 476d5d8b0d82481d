# Under cancel on disconnect, a refused `/replace` lost the old order

Found by a model that tried to break other fixes on real processes.

**How it showed.** A replacement spent the old note, and was then refused, because its session had ended or its order was on another exchange than the lease.

**Cause.** The switches were looked at only when the order was sent.

**Fix.** They are looked at before any move, and the daemon holds a lease at every exchange.

**Tests.** `tests/repro/guarded_replace_loses_order.py`.

**Cost.** A guarded daemon renews a lease at each exchange twice a second.
