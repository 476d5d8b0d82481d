# A fill that the exchange has forgotten never reaches the record

A model found it by reading. A script now shows it.

**Cause.** A daemon that starts asks the exchange, and can work out by itself only the fills of each name's last two quotes.

**Open.** No fix was tried.

**Test.** `tests/repro/forgotten_fill_missed.py` is expected to fail.
