# `--place-again` drops an order's limit on fills

A model found it on real processes, in 0.5.0.

**How it showed.** An order of 0.4.0 with `--fills 1` filled four times after the upgrade.

**Cause, traced by reading.** The new order takes neither that limit nor the exchange from the old one.

**Fix.** An order of 0.4.0 could fill once for each unused link of its chain, whoever had chosen that number. The conversion saves that count and the exchange's URLs, and the new order gets both.
That release sent an order to the first exchange unless it named another, so one that was there goes to its market's home. `--place-again` also ignored an `--exchange` that gave a name, and now heeds it.

**Cost.** An order that had no `--fills` keeps the limit that 0.4.0 chose for it, which is at most 256.

**What is left.** Release 0.5.0 dropped the chains when it converted a folder, so nothing can bring their limits back.

**Tests.** `tests/repro/place_again_drops_fill_limit.py` and `tests/repro/place_again_drops_exchange.py`.

**Since 0.6.0.** `--place-again` [declines](../one-mode.md#stored-leftovers) an order that 0.5.0 converted.
