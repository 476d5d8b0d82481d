# A sequencer showed the ledger's counts as zero while it did not know them

Found by a model, testing unreleased code on real processes.

**How it showed.** A sequencer that started while the ledger was down reported no proven, included or final batch, though one was final.

**Cause.** Its status has plain numbers, and the metrics and `cluster status` passed them on.

**Fix.** The metrics leave those stages out until the ledger has answered, and the sealed batches and nullifiers while no state is loaded. `cluster status` says unknown.

**Tests.** `tests/repro/metrics_zero_when_unknown.py`.

**Cost.** None. A gateway's `Status` reply still has zeros there, beside the refusal that names the ledger.
