# What was open before 0.5.0

The journal's index used to keep this list beside the known issues, and the two drifted apart. It is kept here as it stood at commit
0058cc55, as a record, and is not brought up to date. The [known issues](../docs/known-issues.md) are the only list of open bugs, and
[Performance](../docs/performance.md) has the current figures.

## Wrong answers, losses and leaks

- A fill of an order from 0.3.0 can reach `GET /fills` late and with no receipt ([independent-check](independent-check.md)).
- Of the simulator's six seeds that failed at 1c766de, 4739 still does. It loses no receipt. The 10,000 have not been played again, but seeds 0 to 1,389 passed at d7a9588 ([simulator](simulator.md)).
- A sequencer whose key file has a flipped bit in its version stays down until that data is removed.
- The new order path's nodes, the wallet's closures, invoices and view keys have had no review for privacy ([fifth-rules-privacy-review](fifth-rules-privacy-review.md)).

## Speed

- At 50,000 trades a second, the wait for finality grows: from 95 to 166 s in ten minutes. The builders are full, and keep taking the posting from each other. Receipt p99 is 122 ms, where the
  aim is 100 ([fifty-thousand](fifty-thousand.md), which has the next steps). 30,000 has not been run again on the release.
- A wiped sequencer did not come back at 50,000 on a 25 GB disk, and a ledger replica took 45 s to restart, where the aim is 10.
- A second of 150,000 trades has a p99 of 76 to 240 ms, and one gateway on a starved host can get part of it refused. At 5,000 a second, p99 is 17 ms and the aim 15 ([cheaper-receipts](cheaper-receipts.md)).
- On one shared machine, the median wait for a receipt is 1.5 to 3.5 ms longer than in 0.3.0.
- The audit checks 59,000 to 84,000 trades a second and the ledger 89,000 to 99,000, where the aim is 100,000 ([verifying-speed](verifying-speed.md)).
- The whole order path has had no long run, and misses its aims for waits and for moves ([load-at-scale](load-at-scale.md)). So does the daemon, also for memory ([daemon-speed](daemon-speed.md)).
  An exchange carries 76 to 87% of its capacity in an overload ([exchange-speed](exchange-speed.md)).
- `restore` takes a round trip for each direct swap, and waits for a final root on a busy chain. It was not timed on 10 million trades, nor one node at 20,000 look-ups a second.
- One batch is still proven on one core, and the fifth rules' proof was not timed on an idle machine ([short-masks](short-masks.md)).
- The order table takes 8.4 to 9.1 µs a fill, where the aim is 7 ([order-table](order-table.md)).
- Provers that start on an idle chain are not trusted until they have proven something ([builders-at-peak](builders-at-peak.md)).

## Checks and the code

- `.ci/long` has never been run whole ([test-queue](test-queue.md)).
- The gateway's waits in an overload are looser than in 0.3.0, and the two goals conflict ([gateway-credit](gateway-credit.md)). [changed-tests-review](changed-tests-review.md) lists the other looser checks.
  The cluster test of a stolen prover certificate passes without its fix, which only unit tests guard.
- The signature scheme has had two readings by models. Its 100 proven bits rest on a recent theorem, with about a bit to spare ([proven-security](proven-security.md)).
- The tree has grown from 108,000 lines to 135,000, and `docs/spec` has 24,000 words against a budget of 15,000 ([one-home](one-home.md)).
- The last long run was on a starved machine, which refused 30% of its trades, and was before the last fixes ([reference-run](reference-run.md)).
- `cargo install` and the archive were last tried at 50d2b1c. The systemd units have never been run, and security advisories have not been checked.
- `veil cluster status` blames a missing key when a trader runs it with only `cluster.toml`.
