# Review of the group proofs

**This is a review by a language model that wrote none of the code. It is not an audit.** It took under an hour, and covers
[the group proofs](../docs/spec/group-proofs.md) and how the ledger binds a group to its batches.

It found no way to forge a group, no leak, and no honest group that cannot be proven. It found one wrong answer at admission, and
that the tests would have missed several changes that break soundness. Both are fixed.

## Findings

### A retry could be refused though its action settled

Admission applied rule L15 under both versions of the rules, and the circuit only under the second. So a fill of a sold-out order
that had a receipt from 0.2.0 still settled after the upgrade, but the gateway refused its retry for good.

`Action::check` and its bulk forms now follow the version. The gateway already tries earlier rules for a retry, and passes such an
action on with the refusal that it should get if it has no receipt. The book accepts an action only under the rules of the open
batch, so none can reach a batch whose circuit would reject it. The cost is that such a fill can be admitted in the few blocks until
the upgrade is final. Wallets and the exchange keep to L15 always.

### The tests missed 13 of 29 ways to weaken the verifier

Each change below left honest proofs valid. All 29 were compiled into one test binary and chosen by an environment variable. The
survivors also passed the tests of real groups, and those of the transcript and the weights passed the comparison with Plonky3.

| Change | Number | Noticed before | The test that notices now |
|---|---|---|---|
| The transcript leaves out the seal, every root, or seven cells of each root | 3 | No | `g3_takes_in_each_cell_of_a_commitment_before_the_next_challenge` |
| The transcript leaves out the public columns | 1 | No | `every_cell_of_a_public_column_changes_where_the_transcript_starts` |
| All equations share one weight | 1 | No | `g5_rejects_two_false_values_whose_errors_cancel` |
| All queries share their weights | 1 | No | `g4_each_round_of_each_query_and_each_value_of_the_head_has_a_weight_of_its_own` |
| A link holds one cell of its eight | 8 | One | `g6_the_row_before_holds_every_single_cell_that_a_link_names` |
| No equation for the first round, a later one, the final polynomial or one query | 4 | Yes | |
| The trace's, the quotient's or the next row's values are not tied to the seal | 3 | Yes | |
| The weights come before the head's values | 1 | Yes | |
| No check of the work before batching, of the context or of the heights | 3 | Yes | |
| No join, no check of one cell of the root, or one part of a sum is free or need not be zero | 4 | Yes | |

The gaps had two causes. The comparison with Plonky3 shares our transcript with it, so it cannot see a value that both leave out. And
a forged digest differs in all its cells, so one cell is enough to reject it, though a real forger could match one cell in 2^31 tries.

### The argument leaned on the wrong property

It said that a root has one opening "short of a Poseidon2 collision". A node is a truncated permutation, so anyone can find
collisions for it by running it backwards. The tree binds because each leaf is a sponge that starts from zero, at a fixed depth. The
level is about 124 bits either way, and the page now gives that reason.

### Known, and left as it is

- **An operator can put off L15.** A batch whose height is before the upgrade has the first circuit. An operator that holds the height
  back can fill sold-out and expired orders for 7,200 blocks with no penalty, and longer at the price of rule C4. It can take no newer
  inbox entry meanwhile, so any exit ends this by rule F1. So does the first batch of a later height. The same operator could
  refuse to sign the upgrade.
- **A bad group is blamed on its first batch.** The auditor names that one even if a later batch has the bad signature or head.
- **Plonky3 does not check how many roots a commitment has.** A group's STARK could carry spare ones, within its 256 KiB. They are
  in the transcript, only the first is opened, and the operator pays for the bytes. A head has room for one only.

## What was checked by reading

The code of `deferred`, `queries` and the verifying half of `stark` was read beside Plonky3 0.8: its batch verifier, its FRI
verifier, their transcripts, its hiding scheme and its challenger.

| Suspicion | Why it fails |
|---|---|
| A value is chosen after a challenge that depends on it | The order is Plonky3's, with the seal in the values' place. The head's values come before the weights. The seal's prefix is free, but is fixed with the seal |
| An equation differs from the library's | Powers run by height in the same order, the points have the same shift, and a shorter table joins with the same factor. The library's further check is for tables of one row, and ours have 128 or more |
| A constraint reads a value that the head leaves out | The lookup gadget reads only the running sum at the next row. No table of a batch reads its own next row |
| The prover chooses a shape | The statement fixes the heights, and Plonky3 checks every width and count before the layout is built from them |
| Index bits or selectors are forged, or bus messages cancel | The group's table has none of those. Links and roots are public columns |
| A path's root overwrites a leaf's weights | Only in a tree of one leaf, and the smallest is the seal's, with two |
| A padding row or the wrap to the first row changes a sum | The constraints are cyclic, and padding has no weights |
| A leaf passes for a node | The verifier fixes what every row is |
| A denominator is zero | Both verifiers reject a query at the out-of-domain point |
| A head or the group's STARK leaks | Both are functions of whole proofs. The joined quotient keeps four fully random columns and a salt, and 128 rows cover the 100 that the masks need |
| The 100 bits leave out a step | The queries, folding, batching, lookups, the out-of-domain point, the weights and the hashes are all counted. The tests reach the largest batch and every height of the group's table |
| A batch is too large for a group, or a group for the ledger | A batch takes at most a quarter of the rows, and 24 heads of the greatest size fit the 2 MiB of a posted group |
| A group settles other batches, or under other rules | The ledger derives each statement from the state before it, and its rules from its height, which never goes back. The key of a cached verdict covers the rules, parents, inboxes, data and proof |
| An old proof settles after the upgrade | Every transaction is screened by rule U2 as it executes, in a replay too |
| A batch of 0.2.0 breaks the stricter rule P4 | That release raised the height before it took inbox entries |

The fixture of 0.2.0 is small, so no test reaches the old parameters for tall tables. They were compared with that release's source.
Its binary then made a chain of 12,579 actions in 10 batches, from 2 million nullifiers, and today's `veil audit` accepted it.

## Tests that were changed with the groups

| Test | Verdict |
|---|---|
| Load within capacity: 120 s binds only full batches | The 200 s for a batch that is kept open is the new promise. But nothing held batches to being full, so the 120 s could have bound none. Under load, now all but one must be full |
| Mean batches in a group: 9 and 13 of 14, then 7 and 9 of 10 | The first is stricter. The second is looser as a share, and is still one short of full. The limit of 100 s is unchanged |
| The auditor names the group's first batch | Looser, as the auditor is |
| Smaller limits for reorganizations, the privacy test's post, the tampered export | As strict |
| No test of evicted pieces | Nothing is evicted now, and a test shows that |
| The fuzzers of batches and proofs, the top-up and the tall nullifier table | As strict. Old proofs are still damaged 300 ways, but no longer under a limit on memory |

## Not checked

- The two circuits of a batch, other than rule L15. [An earlier review](soundness-review.md) read them.
- Plonky3's own soundness and hiding, its Merkle code and Poseidon2 gadget, the formulas of `p3-security`, and the conjecture behind them.
- Poseidon2 against algebraic attacks. Every proof's commitments now rest on it.
- The prover's Fourier transform. A fault there gives proofs that fail.
- The ledger's rules by mutation, the largest batch by running it, and leases and faults in settlement.
- The retry of a sold-out fill on a running cluster. It is tested at admission and at the gateway.
