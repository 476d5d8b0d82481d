# A false exchange can learn a trader's key at another

A model found it by reading. A script now shows it.

**Cause.** A trader's key follows from the id that an exchange states, and nothing proves that id. The false exchange cannot sign in with what it gets. If the two
exchanges compare keys, they can link the trader.

**Open.** No proof can close it. The key is of use only to two exchanges that compare what they see, and those can also share whatever secret proves an id. To a wallet, the second is then the first, with
its members moved. We worked through three designs:

| Design | Why it fails |
|---|---|
| An id that is a public key, and signs the connection | The two share the key. And the trader's old key must still be shown, or `cancel --all` would miss the orders from before the upgrade |
| A key from the exchange's address, as in 0.2.0 | A move of its members strands every order. A false exchange also lists any addresses that it likes |
| A directory that remembers each address's id | A first visit, and every restored wallet, still takes the exchange's word |

A client that must not be linked can [choose its own key](../../docs/spec/wire.md#exchange) for each exchange. Two exchanges can also link a trader by its notes and its address.

**Test.** `tests/repro/false_exchange_learns_key.py` is expected to fail.

**Since the order table.** A trader has one key at every exchange. `tests/repro/false_exchange_learns_key.py` is still expected to fail, and needs no lie and has no control.
