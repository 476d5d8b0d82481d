# Some certificates outlive their machine

A model found it by reading.

**Cause.** Moving a replica does not revoke its certificate, and a remote prover keeps its own when the authority is replaced.

**Open.** No fix was tried.

**Test.** `a_moved_replica_leaves_no_working_certificate_behind` is expected to fail. The prover's half has none.
