# A review of the second ledger rules

This is one reading by a language model that wrote none of the code. **It is not an audit.** It took the parts of a dishonest
operator, gateway, governor, counterparty and owner in turn, and took the proofs and signatures as sound.

It found no way to mint, to be paid twice for a note, or to take another's note. The faults are in what surrounds that.

## Fixed

Each was found by reading. The tests were written with the fixes, and were not run against the code before them.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A stolen operator key could take every fee ever earned | Each block refilled its account to 10,000 FEE, however it had been emptied | Fees make up only for what posts have cost, beyond one float for each key | `d4_a_stolen_operator_key_...` |
| A false receipt could be bought off for one base unit | With an empty bond, the operator added one unit and challenged the leg itself. The leg then counted as punished, and its owner got nothing after the real top-up | The ledger keeps what each leg has cost, and the rest stays due. So does the wallet's record of it | `c3_a_token_top_up_...` |
| A gateway could end `exit --wait` with one answer | A status that named another chain was a fatal error, also for an exit | An exit goes on from the ledger alone after any error that does not come again there | `another_chains_gateway_...` |
| An exit from the phrase could take four exit delays | The extra inbox entry after an hour was skipped in three cases, below | It is owed after every demand, and is sent whatever else is | `wallet/leaving.rs`, for the schedule only |
| A wallet forgot a broken receipt before it was paid | "This block's lateness is charged" and "this leg is punished" were one refusal. Two overdue receipts in one wallet were enough | The first has a refusal of its own | `c6_a_second_challenge_...`, for the ledger's side only |

The extra entry was skipped when another call was sent after the hour, though a claim makes no entry and the operator
chooses when a note can be claimed. It was skipped when all the funds were in a waiting deposit. And it was skipped when
an earlier exit had never been seen to end, as its hour was long past.

Forbidding the operator's account to make transfers would also have saved the fees. But a chain of 0.2.0 has its earlier
fees in that account.

## Still open

| | Hole | Why it is still there |
|---|---|---|
| 1 | A replaced receipt key can take the whole bond of that day, at any later time, and its thief keeps half. On an upgraded chain every gateway once had that key | No rule can tell the thief's receipts from old ones. A time limit would bound it, and would let a receipt escape an owner who sleeps. That trade needs deciding |
| 2 | Once that bond is gone, the key answers for nothing. A wallet still takes its receipts while no batch has passed the block of its replacement by 50, which on a quiet chain can be long | The charter does not show what a key still answers for |
| 3 | Quotes are outside the bound of one exit delay, even in the directory that signed them. A desk also reports a fill before the wallet has checked that its receipt can come true | A desk saves no signature, for speed |
| 4 | An exchange can slow each round of an exit by listing many orders and answering slowly | Each question has a time limit, and the whole visit has none |
| 5 | Any client can fill the table of refused resends for good, with actions that expire in 25 years. A resend that cannot be accepted then stays unknown until it expires | Far expiries need a share of their own |
| 6 | A gateway that falsely says that it broadcast its parcels makes followers wait 50 ms for the entries that hold only such parcels | It slows receipts, and does not stop settlement |
| 7 | A receipt with the right note and a wrong batch number is kept for the ledger, and broken or overdue for the wallet | The two judge by different fields. No funds depend on it |
| 8 | Wallets accept a revoked certificate. A moved replica and a prover on another machine keep theirs. Orders of 0.2.0 are outside the exit bound | [governing.md](../docs/governing.md) has the steps that help |

All of these are from reading.

## Suspected, and not confirmed

| Suspicion | Why it fails |
|---|---|
| One note is paid by two of an exit, a parked claim, a frozen claim and a withdrawal | An exit, a revocation and a leg each insert the nullifier, and only a revocation that did so parks it. A frozen claim needs it absent, and both claims share one record |
| A reorg runs the challenge of a fresh, honest receipt in a lower block, where its height is past the final one | Waiting transactions stay out of the new blocks, and others never move down. The whole bond rests on this, so rule K3 now says it |
| A batch that 0.2.0 sealed holds an inbox entry later than its height, which the new rule P4 refuses for ever | 0.2.0 logged the height and the entries together, from one status |
| Forgetting old heights, or the upgrade, makes a kept receipt false | Both only widen the range of positions that need evidence |
| A gateway checks its parcel under rules of its own choice | The book places an action only under its own rules. A declined one is logged with the parcel's, so it still decodes |
| A follower vouches for other bytes than the leader has | A parcel's id hashes its rules and actions, and the leader executes its own copy |
| A new fee makes a receipted action unprovable | A batch is sealed when the rules change, and the charter comes with the height |
| Postage refunds more than was advanced | A share only falls as the block fills |

## The changed tests

The cluster tests' wait for finality had come to accept broken receipts, for all tests, though only one needs that. It is
strict again. The deployment test now copies each node's folder where it used to move it, so it no longer catches a path
that leads back into the cluster's directory. The others that changed with these rules are as strict as before, or follow a
rule that changed. The privacy test now lets the audit's escrow name tokens, and still searches it for everything else.

## Not checked

The circuits and the rule for sold-out orders, group proofs, the exchange's engine and its reports when the fee falls, the
auditor, the poster, TLS handshakes, and whether offers and orders can be linked to an account. No test runs an exit through
three real exit delays and an hour. The new ledger calls have no Python vectors.
