# `cluster status --check` passed while an exchange's only gateway lacked its key

A model found it on real processes. The gateway had been left out of `rotate-key unsealing`, and no order could trade.

**Cause.** The exchange counted a gateway that answered, though the answer said that it was out of service.

**Fix.** Such an answer counts neither as a link with a gateway, nor as word that trades are taken.

**Test.** `check_misses_keyless_gateway.py`.

**Cost.** None.

**Since the order table.** An exchange calls no gateway. So `check_misses_keyless_gateway.py` lost its trigger and was deleted. `tests/repro/exchange_loses_gateways.py` checks the promise.
