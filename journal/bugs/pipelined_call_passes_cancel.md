# A pipelined order passes a cancel of all

A model found it on real processes, in 0.5.0.

**How it showed.** An order waited in a paused daemon's socket while another device cancelled all. A later request came on that connection, and the order was then placed.

**Cause, traced by reading.** The daemon dates a call by the last data that its socket received.

**Fix.** The daemon's reader knows whether anything follows a request. If so, the request came between the last time that the socket was seen empty and its last data. An order counts from the first of those, and a cancel from the second.

**Cost.** An idle connection is looked at ten times a second. After a pause, a pipelined order can fail although it came late in that pause.

**Test.** `tests/repro/pipelined_call_passes_cancel.py`.
