# A daemon that was frozen dated most missed fills at its waking

Found by a model that tested the real programs.

**How it showed.** 38 of 40 fills were dated 20 s late.

**Cause.** The first pulse after the freeze ended the doubt while older events were still queued.

**Fix.** A pulse counts only once the events that came before it have been taken.

**Tests.** `tests/repro/frozen_daemon_misdates_fills.py`.

**Cost.** Each such fill takes one question to the exchange.
