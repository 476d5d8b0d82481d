# A leader whose links to the gateways lost many packets kept the lead

A model that did not write the code saw it once on real processes. With 45% of the packets lost, receipts fell to a twentieth for a minute.

**Cause.** A sequencer counted a gateway as long as its stream was open, and TCP keeps such a stream open for minutes.

**Fix.** Five times a second, every sequencer asks the kernel whether each gateway's connection is stalled: it waits to resend after a timeout, or no data has come for 1.2 s. One that was for a quarter of the last 13 s does not count.
A leader hands over if no gateway counts, or if most of them do not. The first fix let one sound link keep it in place.

**Test.** `tests/repro/leader_loses_packets_to_gateways.py` and `one_gateway_keeps_leader.py`.

**Cost.** One system call for each gateway every 200 ms. A leader stays if at least half of its gateways have sound links.

**What failed.** The kernel's timeouts alone missed packets that were lost on their way to the leader. Timing round trips was dropped, as a busy or slow link looks the same, and would pass the lead round.

**Idle links.** `one_gateway_keeps_leader.py` still failed in three runs of 25. A model sampled the leader's sockets, and found two causes.
An idle link sends about twenty packets in 13 s, and a packet that is lost only once stalls nothing, so at 45% loss it often stayed under the limit. And a link that stalls for 5 s is closed, so its gateway counted neither way, and its next connection began as sound.

So a link is now also lossy if a quarter of its packets were resends, and at least six. A count of resends alone would condemn every busy link. The record is kept by the caller's name, and goes on counting after a close until it has aged.
It counts against the next connection only once that resends or stalls too, or a mended link would stay condemned for 10 s.

In eight runs of each version side by side on four busy cores, the leader noticed after 6 to 15 s. Before, it took 18 to 24 s in four runs and 40 s or more in the others. The script then passed 16 runs of 16.
