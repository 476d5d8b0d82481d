# A client's own slippage gets a market order refused

A model found it on real processes, in 0.6.0-dev.

**Promise.** C5: a market order fills within `slippage` of its `price`. G8: the page places market orders.

**How it showed.** In T0/T1, whose tokens have no decimals, the bid was 10. CCXT's market sale of 3 with the price 10 raised `InvalidOrder`, as 3 times 9.95 is not whole. The page's market sale of `all` was refused likewise. The same sales went through with no price, and with a typed amount. Any total under 10,000 base units is at risk.

**Cause.** `create_order` in `clients/python/src/veilmarket/ccxt/trading.py` rounded the slipped price only to the tick, and not to a total that the wallet signs. The page's `worstPrice` does that, but `limitPrice` in `web/trading/order-form.js` gave it an amount of 0 for `all`.

**Fix.** CCXT rounds the worst price towards the given one until the total can be signed. The page takes `all` for what is available, in whole lots. CCXT also takes a slippage of zero now.

**Cost.** Such a small order can have less slippage than it asked for.

**Test.** `slippage_makes_unsignable_total.py`.
