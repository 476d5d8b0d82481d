# The folder of an undone move revoked the replica that stayed

**Found by.** A model, by reading. Another showed it on real processes.

**How it showed.** A move was undone before its folder had run. Someone started that folder later. The group refused it, but the working member stopped, as its certificate was revoked.
A new machine that could not reach its group also stopped the old one.

**Cause.** A moved replica sent the revocations of its earlier certificates at its start.

**Fix.** It sends them once its group has taken it in and it has caught up.

**Tests.** The script `undone_move_revokes`.

**Cost.** The old certificate works while the new machine catches up. After a theft, `rotate-key authority` voids it without that wait.

**Tried.** Having the replica ask its own port for its status. Only the admin may ask that, and the rule was worth keeping.
