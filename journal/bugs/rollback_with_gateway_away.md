# A rolled-back exchange revived cancelled orders if it could not read the gateways' mark

Models found four ways round [the gateways' mark](rolled_back_exchange_revives_order.md). In each, a cancelled order could sell.

| The exchange went back to a snapshot, and | Cause | Fix | Script |
|---|---|---|---|
| Reached its gateway a few seconds late | It asked once, took silence for no mark, and then overwrote the mark | The log records a doubt, and nothing matches until every gateway has answered | `rollback_with_gateway_away.py` |
| The snapshot was from before `rotate-key data` | A mark under an unknown key counted as none | Marks are sealed under a key that comes from the oldest one. One that does not open counts as a loss | `rollback_past_data_key.py` |
| Every gateway restarted too | They kept marks in memory | They also keep them in a file | `rolled_back_exchange_and_gateways.py` |
| It had run for only a moment after the snapshot | A leader served before its first mark had arrived | It waits for that | `rolled_back_exchange_revives_order.py`, which met the gap only by chance |

A time alone is no mark for a late answer, as the restored log's clock has passed it by then. So each start of the whole exchange begins a run under a random number, and the log remembers where its last 256 runs ended.

A gateway that stays silent is given up 15 s after the operator takes trades. The orders then stay only if another gateway was in touch until the log's end. `exchange_starts_with_dead_gateway.py` plays both cases, and
`tests/runs.rs` has the engine's part.

**Cost.** A gateway syncs a small file twice a second for each exchange. If the whole exchange starts with orders while a gateway is down, nothing matches for 15 s, and an immediate order that crosses then pays for its moves.
A gateway that hangs delays that start by 3 s. A gateway with a damaged mark ends the orders at the next start.

## What remains

If no gateway that answers has heard from the exchange since the snapshot, the orders come back. The gateways may all have been away, or gone back to a snapshot too, or the exchange died within half a second
of a snapshot that was taken while it ran. `rollback_unheard_by_gateways.py` is expected to fail.

No fix keeps the other promises. Every node is then in just the state that a power cut at the time of the snapshot would have left, so the exchange must do the same in both cases.

| Option | Why not |
|---|---|
| End every order at each start of the whole exchange | A power cut would empty the book, which is promised to return |
| A cancel waits until a gateway has its mark | A cancel is promised to work while the operator is down. Gateways would also see when cancels come |
| End every order if any gateway stays silent | One dead gateway would empty the book at each restart. It helps only where the others went away at the very time of the snapshot |

**Since the order table.** An exchange keeps nothing on disk, and the sequencers' log holds every order and cancel. So `rollback_with_gateway_away.py`, `rollback_past_data_key.py` and `exchange_starts_with_dead_gateway.py` lost their triggers and were deleted. `tests/repro/rolled_back_exchange_revives_order.py`, `tests/repro/rollback_unheard_by_gateways.py` and `tests/repro/removed_gateway_empties_book.py` check the promise. `tests/repro/rolled_back_exchange_revives_order.py` also checks that an order which was not cancelled still trades. `tests/repro/rollback_unheard_by_gateways.py` is no longer expected to fail. `tests/repro/rolled_back_exchange_and_gateways.py` resumes the orders after its full restart.
