# A spare that is cut short or missing stops the only sequencer

A model found it on real processes. It is minor: `lone_sequencer_mends_batch.md` admits the limit for a snapshot's files in general.

**Promise.** `docs/spec/storage.md` says that a group's only sequencer mends a damaged or missing batch file from its twin. I10 promises that only of a running one.

**How it showed.** `batch-N-spare` was cut short or deleted while the sequencer was stopped. It refused to start and asked for a backup, although `batch-N` was whole. The same goes for the main file, as it did before there were spares. So each batch now has two files whose loss stops the node.

**Cause.** `check_fixed` in `crates/replication/src/snapshot/mod.rs` demands every file at its recorded length, before `BatchReader` can mend one.

**Fix.** A start gives such a file its length back if its twin has kept its own. It is then damaged like any other, and is mended in the same way.

**Not chosen.** Leaving the lengths unchecked would let a batch with neither file pass for one that was final and deleted.

**Cost.** Two more looks at the disk for each unsettled batch at a start.

**Tests.** `tests/repro/cut_spare_stops_sequencer.py`, and `a_start_takes_a_cut_or_missing_file_only_while_its_twin_has_its_length`.
