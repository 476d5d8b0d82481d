# A market cannot be halted while the ledger is down

A model found it.

- **How it showed.** With the ledger down and the sequencer up, `operator market ETH/USDC --halt` failed after 30 s. When the ledger came back, the market traded at once. By reading, trades also go on for the first three blocks of such an outage, or for all of it if only the operator's machine is cut off.
- **Cause.** `Command::run` and `Session::market` first ask the ledger for its genesis and status (`crates/cli/src/operator/mod.rs`). By reading, `orders end` needs it likewise.
- **FAIL line.** `FAIL: the halt failed, and 1 ETH then traded: error: the ledger is unavailable: no node could answer (ledger@127.184.76.1:7100: Connection refused (os error 111)); check that a majority of its replicas is running`
- **Fix worth trying.** Read the genesis from the cluster's directory, and ask the ledger only for a symbol that it lacks.

**Open.** No fix has been tried.

**Test.** `halt_needs_ledger.py`.
