# With one of three replicas down, a restart of a second stops the group

Found by a model while [rejoining](../safe-rejoin.md) was designed. It is still open.

**Why no rule can fix it after a crash.** A runs, C is down, and B starts. Take two pasts. In one, B only lost power. In the other, A was cut off, B and C confirmed a command, and B's disk was then put back
to a copy from before. A's memory and B's disk are the same in both. Going on in the first therefore means going on in the second, which loses a confirmed command while only one disk is old.

**What could be done.** A member that stops in order could leave its last vote and entry with the others, who would hand that to its next start only. A disk that matches has forgotten nothing. That covers
planned restarts and no crash. It was designed and not built.

**Meanwhile.** The group refuses, and the status names the member that it waits for. A group of five does not wait.

**Tests.** `a_member_of_three_that_restarts_while_another_is_down_goes_on` is expected to fail.
