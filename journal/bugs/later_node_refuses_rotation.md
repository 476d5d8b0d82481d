# A node that joined after many authorities refuses a much later one

A model found it on real processes, in changes after 0.5.0. It is open, and no fix has been tried.

**How it showed.** The authority was replaced nine times, and the sequencer then moved. The nineteenth `rotate-key authority` failed with `CertificateUnknown`, and so did its rerun. After a restart of the gateway trades were refused, and no backup could be made.

**Cause, inferred.** A node takes every authority up to its joining as an anchor, and all have one name. The verifier tries each endorsement of a certificate against each anchor, and webpki gives up after 100 signatures. Ten anchors and ten later authorities fit that.

**A fix to try.** Give the verifier only the oldest authority, which endorses every later one, or put the endorsement by the newest anchor first.

**Test.** `tests/repro/later_node_refuses_rotation.py`, which is expected to fail.
