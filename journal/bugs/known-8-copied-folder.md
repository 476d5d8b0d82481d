# A copied folder pays a request id again

A model found it by reading. A script now shows it.

**Cause.** Request ids are known only to the folder that used them.

**Open.** [whose-transaction](../whose-transaction.md) weighs a design, which was not built.

**Test.** `tests/repro/copied_folder_pays_again.py` is expected to fail.
