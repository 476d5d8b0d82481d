# An unreadable `browsers.pem` shut browsers out

A model found this in 0.7.0. After a renewal with the wrong owner, a gateway refused browsers and logged nothing.

**Cause.** Every error of reading counted as a missing file.

**Fix.** Only a missing file does. Any other counts as a bad file, so the node warns and keeps its certificate. A node that no browser has called yet has none to keep.

**Test.** `tests/repro/unreadable_pem_shuts_browsers_out.py`.
