# A restarted voter waited for ever behind a newcomer's longer log

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** A lone voter was killed while its disk hung. It then waited for an entry that only a member with no vote had.

**Cause.** A leader sends entries before it syncs them, and the floor came from every answer. Nobody who could be elected had reached it.

**Fix.** A member that resumes takes its floor from the voters alone, as a majority that has forgotten nothing holds every commit. A voter with no memo cannot know that, so it first copies the entries, with the new call `ReadTail`.

**Tests.** The script, a test in `crates/replication/tests/group/resizing.rs`, and the model of resizing, which checks at every step that such a floor has each commit and that a voter has reached it.

**What remains.** A voter with no memo still waits if the newcomer runs 0.5.0, or if the newcomer's log no longer joins its own.
