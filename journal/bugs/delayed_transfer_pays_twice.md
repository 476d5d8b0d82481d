# A delayed transfer is paid twice after a reorganization

A model found it by reading, and another showed it on real processes.

**How it showed.** A reorganization dropped the transaction before a delayed transfer. A second folder repeated the id with the freed nonce, and the payee had 200 USDC for 100.

**Cause.** The register fixed the paying accounts, and not their nonces.

**Fix.** [It now fixes both](../paying-once.md#transfers-and-deposits). A part that another folder has given up is no longer reported as short of funds.

**Cost.** An entry takes about 400 bytes more, and each renewal of a payment takes another entry.

**Test.** `tests/repro/delayed_transfer_pays_twice.py` and the scripts whose names start with `generated_repeats`.
