# `recover` waited 15 minutes for a gateway that was lost

**Found by.** A model that did not write the code.

**How it showed.** It had recovered the group, but could never see trades taken.

**Cause.** It waited for trading whatever was down.

**Fix.** It fails, and names the next step, once every gateway, builder or prover has been down for 30 s after the groups serve.

**Cost.** An operator who starts those nodes later runs the command once more.

**Tests.** `recover_waits_for_lost_gateway.py`.
