# Provers never learned of a revocation

**Found by.** A model, by reading. Another showed it on real processes.

**How it showed.** A prover on another machine went on trusting a moved sequencer's old certificate, a removed builder's, and a replaced authority's. Their thief could keep it busy with false jobs.

**Cause.** Every other node takes its list of revoked certificates from the ledger. A prover did not know the ledger, and takes no calls.

**Fix.** Its `node.toml` has `ledgers`, and it follows them as the others do. One from an earlier release lacks that line until its operator adds it, and warns at each start.

**Tests.** The last check of the script `moved_replica_certificate`.

**Cost.** Each prover asks the ledger for its status about once a second.

**Rejected.** Passing the list on through the sequencers. A stolen one could then have provers refuse every honest node for good.
