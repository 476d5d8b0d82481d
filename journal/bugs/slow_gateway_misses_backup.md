# A young backup goes unnoticed while the gateway that could show it is away

A model that did not write the code found it on real processes. The only sequencer went back to a backup while the gateway that had passed on its last receipt was paused. A rival spend got a receipt at the other gateway, and nothing was said once the first was back.

**Cause.** Sequencers do not wait for gateways to show their latest receipts. And a shown receipt counts as lost only if its position is still empty, so new actions hide the loss.

**Open.** No fix was built.

| Option | Why not |
|---|---|
| Wait for every gateway after a start | A start from a young backup looks like any other, so one dead gateway would stop trading after each power cut. Waiting only for a while moves the limit |
| Compare the shown receipt's commitment with the log's | It would name the loss, but only once both receipts exist. It is worth doing, and is the next step |

**Test.** `tests/repro/slow_gateway_misses_backup.py` is expected to fail.
