# A token's limit and another folder's run

**The problem.** An order that exceeded its token's volume was `failed`. But each folder counts its own volume, so an earlier run of the same request could still open at another daemon. The same held for a market order outside the token's band, as an earlier run may have seen other prices.

| Option | Result |
|---|---|
| Say `unknown` unless the id is new | Built, and undone. A bot that meets its limit would repeat the call for ever |
| Read the id, and say `failed` if the log lacks it | The other run's ticket may still be on its way |
| Read it again once every such ticket has lapsed | The call would take up to a minute |
| A request that voids an id's earlier tickets, and leaves the id usable | Not built. It needs a new kind of mark in the order table |
| **Bar the id, as for too few funds** | Chosen. It adds no mechanism, and answers in two round trips. The status stays 403, but the outcome is `refused` and the id is used up |

A first attempt has no other run, so it still fails at once and keeps its id. So does a call for a market or a named price that the token does not allow, as every run under such a token fails alike.

`Failure::reach` now classes every failure in one match with no arm for the rest. Two lists had done that before, and one had missed failures twice.

**Tests.** `a_limit_that_another_folder_may_not_meet_is_answered_for_all_runs` and `volume_limit_denies_order.py`.
