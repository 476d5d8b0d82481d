# An exchange can show a second device one order in place of another

Found by a model that tried to break [another fix](replace_signs_exchanges_price.md).

**How it showed.** The exchange swapped two ids, and `replace ID --price 2100` sold BTC at the price that was meant for ETH.

**Cause.** A link proves that the owner signed an order with those terms, but not under which id. It takes a directory that has never listed the order.

**Open.** No fix was tried. An id could hold a keyed hash of its market and side, but the orders of earlier releases have none.

**Test.** `tests/repro/replace_takes_other_orders_terms.py` is expected to fail.
