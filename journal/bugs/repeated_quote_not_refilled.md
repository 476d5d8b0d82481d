# A quote whose call was repeated was never put back

A model that tested the release found it. `tests/repro/repeated_quote_not_refilled.py` shows it.

**How it showed.** A call got 504, and its repeat was `done`. The quote of 10 ETH then ended after four fills of 0.01.

**Cause.** A refill needs the arrival of the call that set the quote, and only a call that got its answer recorded that.

**Fix.** A change that is in doubt keeps its call's arrival, and records it once the quote is found to stand. So a cancel since the first call still stops the refill.

**Cost.** Nothing measurable.

**Since the order table.** A quote fills many times on one signature, and nothing is put back. `tests/repro/repeated_quote_not_refilled.py` asks for nine fills in a row.
