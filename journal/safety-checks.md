# Showing that nothing invalid settles and nothing private leaks

These checks were made by a language model that wrote none of the system.

## Test vectors

The Python program was written from `docs/spec/protocol.md`, a design summary and Plonky3's Poseidon2
source, before its author had read any of this repository's Rust. The Grain LFSR gave Plonky3's round
constants, so none are copied. Every vector matched the Rust code at the first run.

The page had four gaps, now filled: the permutation, the keys of a split's empty note, how the signature
sum is made, and the layouts of genesis, state and batch. The layouts were then copied from the code,
so the chain id, the state root and the statement digest have no independent vector. Nor has the
nullifier tree.

## Forged batches before the ledger and the auditor

The cheating provers are `cfg(test)` code in `veil-proof`, and their batches went only to its own
`verify`. Only the last option was built.

| Option | Verdict |
|---|---|
| A cargo feature that exports the provers | Features are unified across a workspace, so a `veil` binary could end up with them |
| Committed forged batches | About 400 KB each, and stale after any change to a circuit |
| Forge on a chain that grows from a real genesis | Some forgeries need a parent that no honest chain reaches, such as 2^33 notes or an inner node where a leaf should be |
| **`veil-proof`'s tests depend on the ledger's rules and the auditor** | Both link the ordinary build of `veil-proof`, and get only the posted bytes. Two call sites changed, and every forgery gained both judges |

The price is a cycle of dev-dependencies, and two test-only constructors that start a ledger and an
audit in mid-chain. That audit knows no nullifiers, so a double spend must fail on its proof.

## The leak search

Each node moves to 127.0.0.2 and keeps its port, and a relay takes its old address. That records all
traffic with no new port to collide on. One run gathered 605 MB of logs, 26 MB of data files and 15 MB
of traffic, before the exchange and the metrics were added. **It found no leak, then or since.**

A search that finds nothing proves little, so the test plants a canary in a file, a log and a connection,
and requires the logs to show that each fault happened. We also broke the product once, with a data key
that did not encrypt and a gateway that logged submissions. The test then named the gateway's log, the
sequencers' Raft logs, snapshots and witnesses, and the exchange's log and snapshot.

Needles have at least 8 bytes. A single 26-bit limb would turn up by chance in this much data, so limbs
are sought in runs. The relays see only TLS records; what a node may learn inside a connection is not tested
here. Two leaks of that kind were found by [reading](soundness-review.md), and no search would have seen them.

## A fault that the exit test found

With two devices on one phrase, `veil wallet exit` failed on the second while the first one's exits were
in a block but not final. The ledger rightly refused the repeats. The wallet now leaves them to its next round.
