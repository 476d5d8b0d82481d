# A dishonest exchange chose the terms that a second device's `replace` signed

Found by a model that tested the real programs.

**How it showed.** `replace ID --amount 5` sold 5 ETH at 1 USDC, where the owner had named 2000.

**Cause.** A directory knows another device's order only from the exchange's report, and `replace` signed whatever terms it was not given.

**Fix.** It asks for the order's next link. That must be signed on a note that the wallet holds, and the reported side, market, size, price and expiry must be within it.

**Tests.** `tests/repro/replace_signs_exchanges_price.py`.

**Cost.** One more round trip, and a new request.

[A later fix](replace_takes_other_orders_terms.md) ties the terms to the id.

**Since the order table.** Only the log's signed answers decide an order. `tests/repro/replace_signs_exchanges_price.py` has a relay change those answers.
