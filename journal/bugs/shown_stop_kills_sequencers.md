# A stop with a shown size crashed every sequencer for good

A model found it, with random orders on real processes.

**How it showed.** A trader placed a stop with `--show`, replaced it and cancelled it. A minute later every sequencer panicked, and did so again at each start. Receipted trades went overdue.

**Cause.** An ended order's row is stored in 274 bytes, which were counted before tickets had a shown size. A row with a stop, a shown size and a guard or a predecessor has 276 or 284.
The table's fuzzer played only format level 1, which stores no rows, and drew neither a shown size nor a guard.

**Fix.** A row that does not fit is stored without its shown size. Rows that fit keep their bytes, and 0.7.0 dies on the others, so replicas cannot disagree. A cluster that has crashed applies the entry at its next start.

**Not chosen.** Leaving out the ticket's hash would lose nothing, as it can be worked out. But a replica of 0.7.0 that got such a row in a snapshot could not read it.

**Tests.** The fuzzer in `crates/orders/tests/table/fuzz.rs` now plays every level, with named and held sweeps, claims and resumes, and names each field of a ticket. It found the panic at level 3, and nothing else.
`shown_stop_kills_sequencers.py` plays the three commands, and `crashed_sequencers_start_upgraded.py` starts a crashed cluster of 0.7.0.

**Cost.** From a minute after its end, such an order has no shown size for a folder that never saw it. The fuzzer takes three times as long.
