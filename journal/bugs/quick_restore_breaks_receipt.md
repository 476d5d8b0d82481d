# A builder's last post breaks a receipt after a quick restore

A model found it on real processes, in 0.5.0.

**How it showed.** A sequencer went back unnoticed, and gave a receipt within 2.7 s. A builder that was cut off then posted the lost batch.

**Cause, inferred.** A builder stops a post only once a report to the sequencers has timed out, which takes 3 s.

**Fixed** together with [the stranded builder](stranded_builder_posts_again.md).

**Test.** `tests/repro/quick_restore_breaks_receipt.py`.
