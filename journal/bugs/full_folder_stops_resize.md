# A full disk blocked a resize in silence

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** The leader could not write `known-members`. Newcomers took that for silence and advised `trust-disk`, while the leader stayed ready.

**Cause.** The error went only to the caller of the survey.

**Fix.** The member logs it, says so in its status, and counts it as a lack of room, so it hands over. It can look for a successor without storing the news.

**Tests.** The script.
