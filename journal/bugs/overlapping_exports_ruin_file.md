# Two overlapping exports replaced a good file with a broken one

A model found it. The second export was cut short, and the first exited with 0.

**Cause.** Both wrote the draft `FILE.partial`.

**Fix.** Each draft has a random name. The cost is that the next export no longer overwrites the draft of one that was killed.

**Test.** `tests/repro/overlapping_exports_ruin_file.py`.
