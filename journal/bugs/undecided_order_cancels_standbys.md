# A folder that gave an order up cancelled the one that another folder had placed

A model found both triggers by reading, and showed the first on the real programs.

- An order stayed `unknown`, and a standby placed it under the same request id. The first folder's next command cancelled it, even `balance`.
- Two folders ran one request id at once. The one that saw too few funds ended the order that the other had just opened.

**Cause.** To make a refusal bind other folders, the desk has the log bar the order's id. The only request for that was `Cancel`, which also ends a row.

**Fix.** The log has a new request, `Bar`, which bars an unknown id and only shows a known one. The desk sends it for every order that it gives up by
itself: one that is late or refused, and one that is between two rows at a deadline or a start. If a row has opened first, the desk forgets its refusal and follows that row.

**Tests.** `tests/repro/undecided_order_cancels_standbys.py`, the first two scenarios in `crates/order-sim/tests/orders/giving_up.rs`, and a test of rule M24.

**What would not do.**

| Option | Why not |
|---|---|
| Read the id, and cancel only if it is absent | That is the second trigger, as the other folder can open it between the two |
| Cancel only the ticket with a given hash | A standby may have reported `done` for the first folder's own ticket |
| Let the ticket lapse, and bar nothing | A `refused` would no longer bind other folders, which the manual promises |

**What remains.** A cancel that the owner has asked for still ends whichever order has the id. So does cancel on disconnect, for an id that its daemon has sent.
