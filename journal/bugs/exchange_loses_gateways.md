# Replacing the gateways stopped the exchange

A model found it on real processes, in 0.4.0.

**How it showed.** `cluster add` and `cluster remove` both succeeded, and nothing paged.

**Cause.** The exchange's list of gateways was never extended.

**Fix.** An exchange speaks straight to the sequencers.

**Test.** `tests/repro/exchange_loses_gateways.py`.
