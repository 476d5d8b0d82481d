# A leader that lost its large packets kept the lead

A model that did not write the code found it on real processes. The leader's packets of over 1,400 bytes were dropped, as a tunnel can do. Nothing was committed or settled, and it led for as long as the fault lasted.

**Cause.** Heartbeats are small, so the followers stayed loyal. The leader could not hand over, as that needs a follower with its whole log.

**Fix.** A leader that a majority hears, but that in 10 s delivers under 64 KiB of its log and cannot commit what it had at their start, stops its heartbeats. The others then elect. If they cannot, it goes on as soon as it commits again.
The bytes count so that a large command on a slow link is not taken for a standstill.

**Tests.** `tests/repro/leader_loses_large_packets.py`, and `a_leader_is_stuck_only_if_it_is_heard_and_neither_keeps_up_nor_delivers` in `veil-replication`.

**What failed.** At first any commit counted as progress. Among the sequencers each new connection got one small entry through, every 6 s.

**Cost.** One needless election if a majority's disks hang for 10 s.
