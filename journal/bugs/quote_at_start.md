# A starting daemon refused its first quotes as cancelled

Found by a model, while it made the fixtures of 0.5.0.

**How it showed.** A script started `veil wallet serve` and called `POST /quotes` at once. The quote was refused with "the order was cancelled before it was placed", though the script had cancelled nothing.

**Cause.** The daemon opened its port first, and then cancelled the quotes of its predecessor. A cancel stops every call that reached the machine before it, and this call had been waiting in the socket.

**Fix.** The daemon checks its address first, but listens only once it has opened. Until then a caller's connection is refused.

**Dropped.** The cancel could be dated at the process's start, but its deadline counts from that date too. A waiting call would also still use up its own deadline during a long start.

**Tests.** `tests/repro/quote_at_start.py`.
