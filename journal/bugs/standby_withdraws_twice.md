# Two folders paid one withdrawal twice

Two models found it independently, by playing a laptop whose link fails and a phone that takes over.

**How it showed.** The laptop's withdrawal ended as `unknown`, and the phone repeated its request id. The laptop's next `balance` sent the saved copy, and the payee got both.

**Cause.** A folder only searched for the id, and a search cannot find what has not arrived. The two copies spent different notes, so the operator took both.

**Fix.** A named withdrawal pays only from its earmark, which one move makes out of an empty note that the id determines. [The design](../paying-once.md) has the reasons.

**Tests.** `tests/repro/standby_withdraws_twice.py` and `failover_withdraws_twice.py`. `held_request_pays_twice.py` holds back each message in turn while a copied and a restored folder repeat the id.
The tests in `earmarks.rs` cover an earmark that an earlier run has left.

**Cost.** One more move, and so one more fee, for each withdrawal with a request id. A wallet that has the FEE for only one action must withdraw without an id.
