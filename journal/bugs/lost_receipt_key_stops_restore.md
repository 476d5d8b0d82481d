# A restore without the receipt key stays shut after that key is replaced

A model found it on real processes, in changes after 0.5.0. It is open.

**How it showed.** After `restore --without-keys` and `rotate-key receipt`, trades were still refused two minutes later, as the sequencers waited for their fence.

**Cause, traced by reading.** The restored sequencers seal the fence's empty batch at once (`renew` in `sequencer/src/core/chores.rs`). Only the receipt key of its height can endorse it (rule P8), and that is the lost one. Every later batch waits behind it.

**What a fix would take.** To seal only with that key at hand would free the fence, but not a batch that the backup had yet to settle. Nothing can settle that one, so `cluster rebuild` would have to count it as a reason to rebuild. Neither was built.

**Way out.** Emptying the sequencers and builders and rebuilding them works, and the script checks that too.

**Test.** `tests/repro/lost_receipt_key_stops_restore.py`, which is expected to fail.
