# A wallet that had lost its state file paid a request again

A model that did not write the code suspected it from reading.

**How it showed.** With `chain-ID` deleted after a transfer, a rerun under the same request id paid a second time.

**Cause.** The wallet took a missing state for a first use. The latest requests' outcomes are only in that file.

**Fix.** The first save leaves an empty file beside it. A state that is missing after that counts as damaged, and a rerun is `unknown`.

**Tests.** `tests/repro/state_file_lost.py`.

**Cost.** One more file. A folder from an earlier release is guarded from its first command on.
