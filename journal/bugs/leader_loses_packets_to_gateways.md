# A leader whose links to the gateways lost many packets kept the lead

A model that did not write the code saw it once on real processes. With 45% of the packets lost, receipts fell to a twentieth for a minute.

**Cause.** A sequencer counted a gateway as long as its stream was open, and TCP keeps such a stream open for minutes.

**Fix.** Five times a second, every sequencer asks the kernel whether each gateway's connection is stalled: it waits to resend after a timeout, or no data has come for 1.2 s. One that was for a quarter of the last 13 s does not count.
A leader hands over if no gateway counts, or if most of them do not. The first fix let one sound link keep it in place.

**Test.** `tests/repro/leader_loses_packets_to_gateways.py` and `one_gateway_keeps_leader.py`.

**Cost.** One system call for each gateway every 200 ms. A leader stays if at least half of its gateways have sound links.

**What failed.** The kernel's timeouts alone missed packets that were lost on their way to the leader. Timing round trips was dropped, as a busy or slow link looks the same, and would pass the lead round.

**Still open.** `one_gateway_keeps_leader.py` failed in two runs of eleven. A model sampled the leader's sockets in six of the runs that passed, where the leader first noticed after 6 to 14 s, and found two causes.
An idle link sends few packets, so at 45% loss it can stay under the limit of a quarter for most of the run. And a link that stalls for 5 s is closed: its gateway then counts neither way, and the next connection starts as sound.
With three gateways, both bad links must count as stalling at the same moment. A record for each gateway that outlasts its connections would remove the second cause, but not the first.
