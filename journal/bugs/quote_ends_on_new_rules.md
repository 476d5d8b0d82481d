# A quote ended early when its market's rules changed

A model found it on real processes, in 0.4.0.

**How it showed.** It ended after four fills, with a false reason.

**Cause.** The daemon put the rest back as a new order, and dropped the refusal of that.

**Fix.** A quote fills many times on one signature, and nothing is put back.

**Test.** `tests/repro/quote_ends_on_new_rules.py`.
