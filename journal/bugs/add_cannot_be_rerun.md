# An interrupted `cluster add` could not be run again

**Found by.** A model that did not write the code.

**How it showed.** The rerun failed with "File exists".

**Cause.** The list of nodes is saved last, and keys are never overwritten.

**Fix.** A folder that the list does not name is removed before it is written. One that holds a node's data is left alone, and named in an error.

**Tests.** `add_cannot_be_rerun.py`.

**Cost.** None.
