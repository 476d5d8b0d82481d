# No `final` message covered a fill that was found on the ledger

A model found it after 0.5.0. The fault was in the manual.

**How it showed.** A wallet found fills on the ledger while the gateways were down. The feed gave them with no receipt or batch, so a program could wait for ever for their `final`.

**Cause.** The desk gets a fill with no receipt only from `sight_settled`, which reads only final blocks. So such a fill is final when it is told, and nothing said so.

**Fix.** The manual and the API's schema say so. The receipt itself is still only in `/fills`.

**Test.** None, as no behaviour has changed.
