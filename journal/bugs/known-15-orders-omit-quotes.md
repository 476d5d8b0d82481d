# `GET /orders?all=true` left quotes out

**Found by.** A model, on real processes. The call gave no rows where the command gave 1,024.

**Cause.** The daemon kept its quotes out of every list of orders.

**Fix.** With `all=true` it lists them.

**Tests.** `fills_are_numbered_once_across_kills_and_can_be_asked_for_again`.

**Cost.** None.
