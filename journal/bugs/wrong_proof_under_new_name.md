# A prover escaped its bar by taking a new name

A model found it by reading. A wrong proof barred one run of a prover, and a certificate can name any number of runs.

**Fix.** Once two runs of a certificate have returned wrong proofs within two minutes, all of its runs are barred that have not returned a good one. Copies of one prover's folder share a certificate,
so one bad machine among them bars only itself, and those that work well go on. A barred run's proofs are no longer checked either.

**Tests.** `a_second_run_with_a_wrong_proof_bars_the_untried_runs_of_its_certificate` and `a_bar_also_covers_the_proofs_of_runs_that_never_check_in` in `veil-settlement`.

**Cost.** A prover that is mended and started again after two wrong runs waits out the two minutes.
