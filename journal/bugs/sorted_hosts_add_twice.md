# A repeated `cluster add` made more replicas if its lines were in another order

A model found it by reading.

**How it showed.** The hosts file was sorted between an `add` and its rerun, and each host got a second replica.

**Cause.** A rerun was known only by the same lines in the same order.

**Fix.** The order no longer counts. That costs nothing.

A file with further lines was still a new request, and added a replica for each of its lines. Now a line with no port is refused if its host already has a replica of that group. A second one there needs a port.

**Tests.** `a_repeated_add_makes_no_more_replicas_if_its_lines_were_sorted` and `a_line_that_is_left_from_an_earlier_run_adds_no_second_replica`.
