# A sequencer on a given-up disk fed a builder, and a later receipt was broken

Found by a model, testing the fix for old backups on real processes.

**How it showed.** After a rebuild, one sequencer started on its disk from before, while another was paused for ten seconds. A batch that the rebuild had given up settled, and a receipt from after the rebuild was broken.

**Cause.** A sequencer served the batches in its snapshot as soon as it had loaded it, before the others had told it that the disk was given up.

**Fix.** A follower serves and announces batches only once it has caught up, and none to a builder that has heard of a later rebuild.

**Tests.** `tests/repro/old_disk_feeds_builder.py`.

**Cost.** After every sequencer has restarted, builders get no batch until there is a leader. A member that keeps running, cut off, while the others go on from `trust_disk` can still feed a builder, but [a fence](cut_off_builder_overtakes.md) makes that harmless.
