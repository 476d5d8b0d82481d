# On a slow link a builder never got a batch

Found by a model, testing unreleased code on real processes.

**How it showed.** With 0.5 Mbit/s between a builder and the sequencers, none of 4,401 receipts settled. The link ran full, and the builder gave a download up 290 times.

**Cause.** A source was left after one second without a whole piece, and the part that had come was thrown away. A piece was sized for one stream, but two lanes now share the link.

**Fix.** Each lane's patience doubles after a silence, up to 32 s, and then follows the gaps that it sees (`crates/builder/src/patience.rs`). And a new source sends only what the builder lacks of a batch, if the hash of what it holds fits. With the patience alone, five downloads were still thrown away and two batches were late. Smaller pieces or one lane would only have moved the threshold, as other traffic shares the link too.

**Tests.** `tests/repro/feed_livelock_slow_link.py`, `a_batch_is_resumed_only_after_the_very_bytes_that_it_starts_with`, and `a_slow_link_costs_only_the_first_attempts_and_is_forgotten_once_it_is_quick`.

**Cost.** If two sources hang in a row, the second is left after 2 s and not 1 s.
