# An answer lists its moves, or says that it cannot

## The problem

An order's answer lists the moves that were made for it, with their fee. A model found by reading that the list could be short in three ways, and that nothing said so.

- The desk sent a move before its record was on the disk. After a crash between the two, the rerun did not know that the move was its own. An exit did not know of that signature either, and could take three exit delays.
- A split for a crowd of orders is counted for the first of them, which does not wait for it.
- A move that the desk first finds in a final batch has no receipt to list.

## A move waits for its record

| Option | Why not, or why |
|---|---|
| Mark the move's salt with its request | The salt has eight bytes, which also hold its time and marks. A short tag would give moves to the wrong requests, and an exit would gain nothing |
| Count the move that made the order's note | An older move may have made it, and merges leave no such trace |
| **Send a move once its record is synced** | Quotes and orders under a permit already wait so, through the same queue |

It costs one sync of the wallet's log before an order that carries a move, and before each round of merges. An order on a note that is ready still leaves at once. That cost was not timed on real disks.
A hard cancel must work on a disk that has failed, so its moves wait only until their first resend, after 250 ms.

## A late move is named in a warning

| Option | Why not, or why |
|---|---|
| Hold the answer until the split has its receipt | With the gateways down, a fill's answer would wait four seconds for a move that it does not need, and would then still not know |
| Count the split for no call | The fees of all answers would no longer add up to what the wallet paid |
| **Say that a move has no receipt yet** | Nobody knows at that moment whether it will be made. The same rule covers a call that times out, and a move with no receipt |

None of the options that lost was built. The tests are in `crates/order-sim/tests/orders/moves.rs`.
