# Hundreds of moves on a slow link block a wallet

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** Through a relay of 0.5 Mbit/s, a withdrawal needed 767 moves. Forty reruns were all `unknown`, and `invoice` failed too.

**Cause, inferred.** Every command sends all the moves again, and drops their answers unless the last comes within 6 s.

**Test.** `tests/repro/long_flight_blocks_wallet.py`, which is expected to fail.
