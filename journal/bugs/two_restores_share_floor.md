# Two restores that boot at the same time share their floor

**Found by.** A model that did not write the code.

**How it showed.** A transfer that the first restore had refused was paid after the second.

**Cause.** A plausible clock alone decides the floor.

**No fix yet.** Two were weighed on paper. Chance in the floor's low bits changes how the log replays, so it needs a format level. The leader could add chance to the time that it proposes. But floors would then no longer rise with time, and any two restores would collide once in 65,536 times, where now they never do with right clocks. The systemd unit now waits for NTP, which makes the trigger rarer.

**Cost.** None.

**Tests.** `two_restores_share_floor.py` is expected to fail.
