# An orderly reboot in a group of five waited for two stopped members

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** Two of five sequencers were stopped with SIGTERM. A third then stopped in the same way and rebooted, and waited for those two.

**Cause.** In a group of over three, a member named no witnesses while another was away after an orderly stop.

**Fix.** That exception is gone. The model of resuming now also lets a witness stop in order and name its own, and finds no lost commit.

**Cost.** Say that A, B and C stop in turn, and that D and E may vouch for C after a reboot. C must then never go on without one of them, or they would vouch for a copy of its disk that lacks later commits.
If D and E stop next, C cannot learn that. So the first three of five that stop one by one now wait for either of the last two, as the manual's rule for orderly stops says. A group that stops at once does not wait.

**Tests.** The script, and two tests in `crates/replication/tests/group/resuming.rs`.

## What no rule can do

One case still waits. A stops in order while B and C run, and C goes down before A is back from a reboot. Take two pasts.

1. C dies, and A reboots and starts.
2. A's disk is copied while it is stopped, as for a backup. B is cut off, A starts, and A and C confirm a command. Then C dies, and A reboots and starts on the copy.

A's disk and memory, and all that B has heard, are the same in both. Going on loses a confirmed command in the second, with only one old disk. The second could be ruled out only by keeping A from going on with C alone, and [that was a worse bug](restart_needs_first_witness.md), as it needs no reboot.
