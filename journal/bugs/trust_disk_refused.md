# The repair of a lost majority was refused after every orderly restart

**Found by.** A model that followed the manual on real processes.

**Cause.** A disk can be trusted only while its member surveys the others. An empty member witnessed the survivor's orderly stop, and its word ended the next survey at once. The empty members then went on waiting, and the survivor had no majority.

**Fix.** A member is a witness only if it would vote for the one that stops. So a survey that witnesses end always leaves a majority that can elect.

| Other rule | Why not |
|---|---|
| Only empty members decline | A member that is being refilled, and waits for entries that are lost, leads to the same refusal. So does one that waits after a power cut |
| Only members that have caught up are witnesses | A refill can take hours. A reboot of the only other member would then need the operator, though the two can go on |
| Trust a member at any time | Its Raft is running by then, and every step that begins a reign assumes that it is not |

**Tests.** The script, and `lost_majority.rs`, which plays groups of three and five with the steps in 15 orders.
