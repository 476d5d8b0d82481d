# CCXT had no balance on a busy chain

A model found this in 0.7.0. Freqtrade cancelled its stop, and then could not read its balance to sell.

**Cause.** Above 1 MiB of batches a block, a daemon catches up through the operator, whose latest signed root is always unconfirmed. So the balance was never `up_to_date`.

**Fix.** The balance has `current`, which leaves that condition out, and CCXT and the page go by it. Changing `up_to_date` was rejected, as it is promised to be false while a stolen receipt key could mislead the wallet. A bot now trusts the operator's signed root, as it trusts a receipt.

**Test.** `tests/repro/busy_chain_has_no_balance.py`.
