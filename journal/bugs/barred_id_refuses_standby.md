# After one lost order, another folder was `refused` and the request then traded

A model found it by reading [a new fix](copied_folder_orders_again.md), and showed it on the real programs.

**Cause.** The folder that lost the order had its id barred. The other folder chose the same id, and took that rejection for final.

**Fix.** It goes on to the request's next id.

**Tests.** `tests/repro/barred_id_refuses_standby.py`.

**Cost.** One round trip for each barred id.

**Open.** `replace` does not go on in this way. And a request has four ids, after which they are random, so no other folder finds an order that took five runs. More ids would only move that limit, and
make it likelier that a new request is taken for a used one. Neither has a script here.
