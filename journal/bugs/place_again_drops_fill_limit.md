# `--place-again` drops an order's limit on fills

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** An order of 0.4.0 with `--fills 1` filled four times after the upgrade.

**Cause, traced by reading.** The new order takes neither that limit nor the exchange from the old one.

**What stands in the way.** Release 0.4.0 kept `--fills` only in the file of a request that had an id. Otherwise the folder has just the length of the order's chain, which that release chose by itself if the owner gave no limit.

**Test.** `tests/repro/place_again_drops_fill_limit.py`, which is expected to fail.
