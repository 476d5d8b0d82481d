# Hundreds of moves on a slow link block a wallet

A model found it on real processes, in 0.5.0.

**How it showed.** Through a relay of 0.5 Mbit/s, a withdrawal needed 767 moves. Forty reruns were all `unknown`, and `invoice` failed too.

**Cause, inferred.** Every command sends all the moves again, and drops their answers unless the last comes within 6 s.

**Fix.** The wallet sends 32 actions at a time, and its patience is for the next answer. It keeps the answers that it has got, so a later command sends only the rest.

**Test.** `tests/repro/long_flight_blocks_wallet.py`.
