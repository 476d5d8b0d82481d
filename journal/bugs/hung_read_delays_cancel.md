# A hung read of the wallet's disk holds up a cancel

A model found it on real processes, in 0.7.0.

**How it showed.** A daemon's disk stopped answering reads. Eight seconds after `/cancel`, a taker filled the order.

**Cause.** The desk looks each request id up in its archive on its own thread.

**Fix.** None yet, for lack of time. Sending a cancel before its own look-up is not enough, since any other call or fill stops the same thread. The desk would have to park whatever needs a fact, while another thread reads it.

**Test.** `tests/repro/hung_read_delays_cancel.py`. It is expected to fail, but passes if the archive's leaf happens to be cached.
