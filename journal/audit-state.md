# An audit that goes on from where it stopped

## The problem

Every audit started at genesis. By calculation from its measured rate, a year of the brief's traffic would take over a week, and a following
auditor would pay that at each restart.

## The options

| Option | Judgement |
|---|---|
| Start from the ledger's own state | It trusts the party that is being audited, and has no nullifiers to catch a double spend with |
| Save only the chain's state | It loses the second check on the proofs, for all that came before |
| **Save the chain's state, and keep the nullifier set in named files** | Chosen. The set already opens at any earlier count and checks itself against the root, so the two need no common transaction |

The set is synced first, and then the bookmark is replaced. A kill between the two leaves extra nullifiers, which the next start drops.

An audit that only went on with the next block would call an idle ledger valid after it had rewritten its past. So it first fetches the last block that
it saw, and compares hashes. Nothing is saved after a bad link, so a rerun finds it again.

An export takes no state. Passing over its early blocks would call a file valid that nobody had checked whole.

The first audit with a state expands the aged nullifiers twice: once to check genesis, and once into the kept files. That keeps one check of genesis, and costs
time only on a test chain with `--aged`.

## Not done

It has not been timed on a long history. The tests cover a rerun, a bookmark that is behind its set, damage, a second user and a rewritten ledger, on a ledger with real proofs.
