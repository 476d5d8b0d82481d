# A leader whose links to the gateways lost many packets kept the lead

A model that did not write the code saw it once on real processes. With 45% of the packets lost, receipts fell to a twentieth for a minute.

**Cause.** A sequencer counted a gateway as long as its stream was open, and TCP keeps such a stream open for minutes.

**Fix.** Five times a second, every sequencer asks the kernel whether each gateway's connection is stalled: it waits to resend after a timeout, or no data has come for 1.2 s. One that was for a quarter of the last 13 s does not count.
A leader with no gateway that counts hands over, as before.

**Test.** `tests/repro/leader_loses_packets_to_gateways.py`.

**Cost.** One system call for each gateway every 200 ms. One gateway with a sound link keeps the leader in place, though others suffer. `tests/repro/one_gateway_keeps_leader.py` shows that, and is expected to fail.

**What failed.** The kernel's timeouts alone missed packets that were lost on their way to the leader. Timing round trips was dropped, as a busy or slow link looks the same, and would pass the lead round.
