# A market was called halted while an added exchange traded it

**Found by.** A model that tested the real programs.

**How it showed.** After a halt, `cluster add` added an exchange. `operator market` said `halted`, and 1 ETH traded there.

**Cause.** Each exchange keeps its own rules, and the command printed the first one's.

**Fix.** It shows each exchange's rules when they differ, and says `halted` only if all are. `cluster add` says that a new exchange has none.

**Tests.** `halt_shown_for_first_exchange.py`.

**Cost.** None.

**What remains.** A new exchange does not inherit the rules.
