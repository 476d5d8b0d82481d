# A stranger's markets could stop everyone's trading page

A model found it by reading the page. Any two tokens make a market, so anyone can make thousands with small orders.

**Cause.** The page listed every market that had a resting order, and named each in its feed's address. With 1,501 real markets on a busy machine, typing eight characters took 1.4 s, against 0.3 s after the fix.
With 9,000 in a planted answer, the feed was refused with status 414, so the page never went live and could send nothing, not even a cancel.

**Fix.** The page lists 30 markets and the chosen one. It prefers those of the chain's first tokens, since a stranger cannot change that order. Any other can be typed in.

**Weighed.** A feed of all markets would need no long address, but the page would still draw and sample each of them at every change.

**Test.** "A stranger's thousands of markets do not keep it from trading" in `web/tests/trading.test.js`.
