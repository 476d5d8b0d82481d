# A replica that never starts after its move pages nobody

A model found it on real processes, in 0.5.0.

**How it showed.** A sequencer was down for 190 s after `cluster replace`, and a real Prometheus only opened a ticket.

**Cause, traced by reading.** `ReplicaDown` knows a replica by a metric that its address has served, and the new address never served one.

**Fix.** `/targets` labels each address with its role and group, and the alerts go by those. Addresses with no labels are judged as before.

**Cost.** `/targets` has an entry for each node, and every series gains two labels.

**Test.** `tests/repro/moved_replica_pages_nobody.py`, and a case in `deploy/alerts.test.yml`.
