# A replica that never starts after its move pages nobody

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** A sequencer was down for 190 s after `cluster replace`, and a real Prometheus only opened a ticket.

**Cause, traced by reading.** `ReplicaDown` knows a replica by a metric that its address has served, and the new address never served one.

**Test.** `tests/repro/moved_replica_pages_nobody.py`, which is expected to fail.
