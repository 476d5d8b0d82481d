# A missing file of a final batch stopped its sequencer

A model found it.

**Cause.** Deleting the file failed with `NotFound`, which counted as a failed write.

**Fix.** A file that is already gone counts as deleted. It costs nothing.

**Test.** `tests/repro/lost_final_batch_stops_sequencer.py`.
