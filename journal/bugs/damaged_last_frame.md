# Damage to a browser wallet's last write took its folder back

A model found this by reading. A flaw in the last frame of the store passed for a write that was cut short, so the folder went back by one sync in silence.

**Fix.** Once a frame is flushed, an empty one is written and flushed behind it. A flaw in the first then has a whole frame behind it, and is reported as damage. Release 0.7.0 reads such a store. Each sync costs a second flush and 49 bytes. A sync stands if only the empty frame fails. At first it failed too, and the random test then no longer reached its 2,000 rewrites. Leaving the empty frame unflushed was rejected, as a power cut could then tear it and keep the next, which would pass for damage.

**Open.** Damage that takes both frames, such as a file that is cut short, still looks like a write that never happened.

**Test.** `damage_is_never_taken_for_an_earlier_state` in `crates/disk/src/volume/tests.rs` flips each byte.
