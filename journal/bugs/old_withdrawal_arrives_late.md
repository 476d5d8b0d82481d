# A payment of 0.5.0 that is on its way is paid twice

A model found it by reading, and a script then showed it on real processes. It had been argued to have no fix, and [a reviewer](../changed-tests-after-0.5.0.md) rejected that.

**How it showed.** An upgraded folder repeated a withdrawal's request id on another note. The first withdrawal then arrived, and the payee had 200 USDC for 100.

**Cause.** A withdrawal of 0.5.0 spends no earmark.

**Fix.** A withdrawal with a request id first spends each free note that could pay it, and then searches again. It does so each time, as a folder of 0.5.0 may go on signing.
That ends once the sixth rules, which shut 0.5.0 out, are older than an action's lifetime.

**Cost.** Until then, such a withdrawal takes up to one more move for each of those notes, and is `failed` if it lacks the FEE. A chain that began with the sixth rules pays nothing.

**What is left.** A note that an offer or order has taken since is not spent, as that would end it. A folder of 0.5.0 can also sign after the search.

A transfer or deposit of 0.5.0 conflicts with its repeat if both have one account and nonce, and is then recognized. It has another nonce only if its folder had earlier transactions that the ledger lacks too,
and another account only if the balances have changed. Using up pending nonces, as the reviewer suggested, was not built. Transactions never expire, and no other folder knows how many are waiting,
so no number of blanks is enough. A blank from each account would also tie the owner's fresh accounts together by its time.

**Test.** `tests/repro/old_withdrawal_arrives_late.py`.
