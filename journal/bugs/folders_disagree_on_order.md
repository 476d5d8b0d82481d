# Two folders placed one request's order twice, or one said `refused` and the other placed it

A model found these by reading. A script showed them.

| How it showed | Cause | Fix |
|---|---|---|
| After a lost `replace`, a standby said `refused`, and the first folder then replaced the order | Only a placement went past [a barred id](barred_id_refuses_standby.md) | Both do, in the step that they share |
| The order rested on two exchanges | Exchanges know nothing of each other's ids | The wallet has the others bar an id before it sends it. Of two folders that race, one then finds the other's order or has its own barred |

**Test.** `tests/repro/folders_disagree_on_order.py`.

**Cost.** With several exchanges, an order that has a request id takes one more round trip.

**Open.** A folder that is refused for a cause of its own does not stop another. An exchange that is silent bars nothing, so two folders that each reach only one both place the order.
`tests/repro/refusal_binds_one_folder.py` shows both, and is expected to fail. Two resting sales of `all` can differ in size, and so in id, but the second then spends the first one's note, or [waits](silent_exchange_orders_twice.md).
Both can rest only if that note is one that the second folder keeps for an offer or a withdrawal of its own. No test shows that.

**Tried.** Barring a request's four ids before each refusal worked in a script. But it cost three round trips, made some refusals `unknown`, and kept a standby from placing an order that was only put off, which
`balance_cancels_standbys_order.py` relies on. Waiting for every exchange before each order would let one that is down stop trading on all.

**Since the order table.** An exchange calls no gateway. `tests/repro/balance_cancels_standbys_order.py` pauses the prover to have the first run put off. The log decides each id for all exchanges. `tests/repro/refusal_binds_one_folder.py` is no longer expected to fail.
