# An export that was cut within its genesis was not called invalid

**Found by.** A model that did not write the code.

**How it showed.** `veil audit --file` gave status 1 and no report, where a later cut gives 65.

**Cause.** Faults in the first frame were passed on as errors.

**Fix.** They are a bad link at height 0, and so is a running ledger's invalid genesis. A genesis of a later release is still an error, as the audit cannot judge it.

**Tests.** `an_export_that_is_cut_before_its_first_block_is_invalid_from_genesis`, and `export_cut_in_genesis.py`.

**Cost.** None.
