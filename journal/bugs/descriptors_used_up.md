# Idle HTTP connections used up a replica's file descriptors

Found by a model, testing the released code on real processes.

**How it showed.** With a hard limit of 1,024 files, five clients that kept within their limits made a ledger replica stop at its next snapshot.

**Cause.** Only the gRPC port kept a quarter of the descriptors free for files. The HTTP port took 256 more.

**Fix.** Both ports make the same check, `veil_rpc::Descriptors`.

**Tests.** `tests/repro/descriptors_used_up.py`.

**Cost.** While connections hold three quarters of the descriptors, health checks are turned away too.
