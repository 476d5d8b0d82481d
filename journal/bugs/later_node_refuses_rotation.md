# A node that joined after many authorities refuses a much later one

A model found it on real processes, in changes after 0.5.0.

**How it showed.** The authority was replaced nine times, and the sequencer then moved. The nineteenth `rotate-key authority` failed with `CertificateUnknown`, and so did its rerun. After a restart of the gateway trades were refused, and no backup could be made.

**Cause.** A node takes every authority up to its joining as an anchor, and all have one name. The verifier tries each endorsement of a certificate against each anchor, and webpki gives up after 100 signatures. Ten anchors and ten later authorities fit that.

**Fix.** A node's only anchor is the oldest authority, which endorses every later one. Which authorities still count was always decided after the handshake.

**Test.** `tests/repro/later_node_refuses_rotation.py`, and `a_node_accepts_the_certificates_of_64_authorities_whenever_it_joined`.

**Cost.** A handshake checks one more signature for each authority before the caller's own.
