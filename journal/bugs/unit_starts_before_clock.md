# The systemd unit did not wait for the clock

**Found by.** A model that did not write the code, by reading.

**How it showed.** A replica could start before NTP had set the clock, and would then keep the wrong time.

**Cause.** `time-sync.target` waits for nothing unless a further service is enabled.

**Fix.** The unit waits until the kernel calls the clock synchronized, which works with any NTP client. It stops waiting two minutes after the boot, so a restart of a node is never held up.

**Cost.** On a host with no NTP, nodes start two minutes after a boot.

**Tests.** None runs systemd. `systemd-analyze verify` accepts the unit.
