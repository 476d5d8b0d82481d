# A leader that was cut off from every exchange kept the lead

A model found it on real processes, in 0.6.0-dev, when `.ci/long sweeps` ran for the first time since the order table was added. Release 0.5.0 fails the same case.

**How it showed.** The sequencers' leader could reach no member of the exchange, and everything else was sound. No order traded for as long as the cut lasted, although either follower could have led.

**Cause.** A leader gives way when it lacks a link to the ledger, a builder or the gateways. Exchanges came to call the sequencers directly, and nothing was added for those links.

**Fix.** Each member already keeps a call open to every sequencer, as a witness. A sequencer now counts those calls as it counts gateways. It lacks an exchange if the directory lists one and no such call is sound.
That is the mildest need, so a dead exchange hides no other reason to give way. In the sweep, fills paused for 6.9 s.

**Cost.** The needs filled their one byte, so the new one has a longer form, and starts at format level 2. While every exchange is down, every sequencer reports the lack.
A cluster's only exchange can move the sequencers' lead on purpose, by cutting itself off from each leader.

**Not chosen.** Counting it as the lack of a gateway needs no new form, but with every exchange down it would hide a real lack of gateways.
Giving way whenever one of several exchanges is cut off would let any dishonest exchange move the lead. [That case has since been covered](../failover-at-the-peak.md#one-of-several-exchanges-is-cut-off), with a bound on how often.

**Tests.** `tests/repro/leader_cut_from_exchanges.py`, the sweep's cases `S>exchange` and `exchange>S`, and the tests in `crates/replication/src/needs.rs`.
