# A false exchange can learn a trader's key at another

A model found it by reading. A script now shows it.

**Cause.** A trader's key follows from the id that an exchange states, and nothing proves that id. The false exchange cannot sign in with what it gets. If the two
exchanges compare keys, they can link the trader.

**Open.** The id is a hash of the exchange's secret data key, so it cannot be proven, and certificates do not name it. Checking it against remembered addresses fails
when members move. A fix needs ids that are public keys, and so a new key for every trader, with the orders handed over. That was not attempted.

**Test.** `tests/repro/false_exchange_learns_key.py` is expected to fail.
