# An exchange could show a second device one order in place of another

Found by a model that tried to break [another fix](replace_signs_exchanges_price.md).

**How it showed.** The exchange swapped two ids, and `replace ID --price 2100` sold BTC at the price that was meant for ETH.

**Cause.** A link proves that the owner signed an order with those terms, but not under which id.

**Fix.** An id's last 16 bits are a keyed hash of its other bits and of the order but for its expiry, which the link proves. An immediate order is never replaced, so its hash has no terms. `replace` checks that for any order that its directory did not sign. The exchange has one guess in 65,536.

**Tests.** `tests/repro/replace_takes_other_orders_terms.py`.

**Cost.** `replace` refuses quotes, and orders that another device placed under an earlier release, as their ids have no such hash.

**Not taken.** A second mark could tell new ids from old ones, and let those pass. But a user may give only an id's first digits, and the exchange would then choose an old-looking rest.
A hash of only the market and side would still let it swap a small order for a large one.

**Since the order table.** Only the log's signed answers decide an order. `tests/repro/replace_takes_other_orders_terms.py` has a relay change those answers.
