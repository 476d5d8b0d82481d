# What each program compiles

A review of 0.2.0 found that wallets and gateways compiled the prover, and that the tests' tools lived inside the product's crates. The first came from the ledger's rules, which
called the proof's verifier directly and which every client depends on.

Now the rules take the verifier as an argument, and only the ledger and the auditor pass the real one. Files, invented batches and shared test tools each got a crate: `disk`, `sample`
and `testkit` (3501919). `.ci/run` checks both boundaries with `cargo tree`, so that a new dependency cannot undo them unnoticed.

No other design was built, and the effect on build time was not measured.
