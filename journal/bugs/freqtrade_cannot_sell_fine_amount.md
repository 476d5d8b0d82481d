# Freqtrade could not sell a token with 18 decimals

A model found this in 0.7.0. Its sum of two purchases was a few base units above the balance, so every stop and sale was refused.

**Cause.** The market's precision was finer than a float, and the balance was rounded to the nearest float.

**Fix.** No step is finer than 0.00000001, and amounts in floats are cut to 15 digits in both directions. A bot leaves anything finer in the wallet.

**Test.** `tests/repro/freqtrade_cannot_sell_fine_amount.py`.
