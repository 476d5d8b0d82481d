# A pipelined order passes a cancel of all

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** An order waited in a paused daemon's socket while another device cancelled all. A later request came on that connection, and the order was then placed.

**Cause, traced by reading.** The daemon dates a call by the last data that its socket received.

**Test.** `tests/repro/pipelined_call_passes_cancel.py`, which is expected to fail.
