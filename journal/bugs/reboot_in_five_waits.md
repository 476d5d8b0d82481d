# An orderly reboot in a group of five waits for two stopped members

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** Two of five sequencers were stopped with SIGTERM. A third then stopped in the same way and rebooted, and waited for those two.

**Cause.** In a group of over three, a member names no witnesses while another is away after an orderly stop.

**Not fixed.** Say that A, B and C stop in turn, and that D and E may vouch for C after a reboot. C must then never go on without one of them, or they would vouch for a copy of its disk that lacks later commits.
But if D and E stop next, C cannot learn that, so A, B and C could no longer start without them, which they can today and a test requires. One of the two cases must wait. This is an argument, and the other rule was not built.
`trust-disk` is the way on, and the manual now states the exception.

**Test.** The script, which is expected to fail.
