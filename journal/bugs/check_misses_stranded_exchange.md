# `cluster status --check` passed while an exchange reached no gateway

Found by a model, testing the released code on real processes.

**How it showed.** After the only gateway in its list died, the exchange refused every order, and the status still said `trading`.

**Cause.** An exchange counted as trading if any member led.

**Fix.** Each member asks a gateway for its status once a second. After 5 s with no answer it lacks `gateway`. The status shows that, and counts an exchange as trading only if its leader does not lack one.

**Tests.** `tests/repro/check_misses_stranded_exchange.py`.

**Cost.** None. An exchange still uses only the gateways in its `node.toml`.
