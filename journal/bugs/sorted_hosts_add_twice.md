# A repeated `cluster add` made more replicas if its lines were in another order

A model found it by reading.

**How it showed.** The hosts file was sorted between an `add` and its rerun, and each host got a second replica.

**Cause.** A rerun was known only by the same lines in the same order.

**Fix.** The order no longer counts. That costs nothing.

**What remains.** A file with further lines is a new request, and adds a replica for each of its lines.

**Test.** `a_repeated_add_makes_no_more_replicas_if_its_lines_were_sorted`.
