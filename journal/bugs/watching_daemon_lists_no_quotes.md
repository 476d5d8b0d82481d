# A daemon with a view key said that there were no quotes

A model found it by reading.

**How it showed.** `GET /quotes` gave an empty list, although a view key cannot read orders.

**Cause.** That call lacked the check for a phrase which `GET /orders` has.

**Fix.** It is refused as `watch_only`. That costs nothing.

**Test.** `a_view_key_shows_the_same_balances_and_history_and_spends_nothing`.
