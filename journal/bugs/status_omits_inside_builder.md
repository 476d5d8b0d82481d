# A sequencer's status left out its builder, and gave zeros for unknown counts

A model found both by reading. A sequencer was ready while the builder inside it had no trees or no key, so a rolling restart could stop every builder at once. And until it had heard from the ledger,
its status said that no batch was proven, included or final.

**Fix.** `/ready`, `cluster status` and the web page name what its builder waits for. A ledger that has yet to answer does not count, as its operator may be waiting for the sequencers. Unknown counts are absent.

**Test.** `tests/repro/status_omits_inside_builder.py`.

**Cost.** A rolling restart waits for each builder's trees. The counts are `Option`s in Rust.
