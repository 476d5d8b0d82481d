# After one lost order, another folder was `refused` and the request then traded

A model found it by reading [a new fix](copied_folder_orders_again.md), and showed it on the real programs.

**Cause.** The folder that lost the order had its id barred. The other folder chose the same id, and took that rejection for final.

**Fix.** It goes on to the request's next id.

**Tests.** `tests/repro/barred_id_refuses_standby.py`.

**Cost.** One round trip for each barred id.

`replace` [now does the same](folders_disagree_on_order.md), and a request's ids [are never random](fifth_attempt_orders_twice.md).
