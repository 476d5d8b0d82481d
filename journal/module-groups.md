# Grouping modules, and one meaning for each word

## The problem

A model that reviewed release 0.6.0 opened files at random. It found the recovery code of the wallet and of replication hard to read, for three reasons.

- The wallet had 61 modules in one folder, and `impl Wallet` spanned 54 files. Any of them could change any of the 22 fields of the saved state.
- Fifteen modules of replication dealt with rejoining, and nothing said which of them caught which loss.
- Some words were the project's own, such as *earmark*. Others had several meanings: ten types were called `Run`, six `Claim` and five `Seat`.

No behaviour, stored byte or message was to change.

## Who owns the wallet's state

| Option | For | Against |
|---|---|---|
| Only folders | No risk | Every file can still change every field |
| A type for each group's state, with fields that only the group can see | The compiler shows who changes what | Commands stay methods of `Wallet` |
| A service for each group, with no `Wallet` methods | Each group could be tested alone | Nearly every command catches up, saves or calls the desk. So each service would need all the others |

The second was chosen. A script listed what each of the 354 methods of `Wallet` reaches, directly or through other methods. About 20 need only
one group's state, and 12 of those moved to its type. Most of the rest need several groups, the connection and the directory. So the third
option is a redesign, and cannot be had by moving code. `impl Wallet` still spans as many files as before.

The saved file interleaves the fields of accounts, payments and requests. A new format would have let `State` derive its encoding, at the cost of a migration that
gains users nothing. So `state.rs` writes the order out, and a test holds it to that of release 0.6.0.

A few fields are visible to the whole crate, as they are types with their own rules: the signatures, the loans and the backlog.

## What was left alone

- `OrderRequest` and `Placement` look alike. But the first is public, and the second is stored in the desk's records with another form of the size. Merging them would change one or the other.
- A *run* is still a part of a line, as the protocol defines it. The tools and tests also keep private types for one run of themselves.
- A `Claim` is still a statement to be proven or verified, and an exchange's bid for a term. A *seat* is still a replica's place in its group.
- *Mark* keeps two meanings, as one is in the public API and the other in the name of a metric. The glossary gives both.
- *Reign* stays, as the ledger and the sequencers use it in the same sense as replication.

## Old and new names

Older entries of this journal use the old names. A module that is not listed as renamed kept its name in its new folder.

| Before | Now |
|---|---|
| In `replication`: `breaks`, `divergence`, `era`, `founding`, `going_back`, `join`, `memo`, `parting`, `recollection`, `resumption`, `survey`, `tail`, `testimony`, `trust` | In `rejoin` |
| `tenancy`, `Tenancy` | `rejoin::last_known_membership`, `LastKnownMembership` |
| Replication's `claim`, `Claim` | `directory_lock`, `DirectoryLock` |
| Replication's `Run`, and that of its log's index | `RunId`, `Span` |
| In `cli`: `operator::governor`, `operator::courier` | `cluster::quorum`, `cluster::courier` |
| In `load`: `trading::venue`, `trading::pit`, `trading::receipts` | `venue`, `venue::pit`, `venue::receipts` |
| In `wallet`: `sync`, `scanning`, `recheck`, `receipts`, `orphans`, `past_receipts`, `awaiting` | In `sync`, where the first is `catching_up` |
| `conferring`, `borrowing`, `loans`, `backlog`, `expected` | In `desk_link` |
| `notes`, `exposure`, `balance`, `overview` | In `notes`, where the first is `spendable` |
| `accounts`, `payouts`, `dealings`, `transactions`, `queued`, `funding` | In `accounts`, where the first is `holdings` |
| `flight`, `doubts`, `offers`, `offer_times`, `taking`, `revoke`, `invoices`, `invoice_keys`, `invoice_claims`, `withdraw`, `withdrawing` | In `payments` |
| `earmarks`, `intent`, `blanks`, `elsewhere`, `offered_elsewhere`, `register`, `registered` | In `requests`, where the first is `request_note` |
| `history`, `entries`, `statement`, `claims` | In `history`, where the first is `listing` |
| `exit`, `departure`, `leaving`, `signed`, `absence`, `openings`, `grievances`, `claimants` | In `exit`, where the first is `forced` |
| `legacy` | `migrate` |
| The wallet's `Conference` | Part of `DeskLink` |
| *Earmark*, `Earmark` | *Request note*, `RequestNote` |
| The *bar* of a refused payment | *Tombstone*. Only the order table bars ids |
| `intent::claim`, `Claim` | `intent::outcome_file`, `OutcomeFile` |
| `trader::claims`, `Run` | `trader::invocation`, `Invocation` |
| The trader's `Seat` | `DeskLocation` |
| `outwait_the_dead` | `wait_for_disconnected_clients` |
| The daemon's `seats`, `Seats`, `Seat` | `connection_quotas`, `ConnectionQuotas`, `CountedConnection` |
| The builder's `exhibits`, `Exhibits`, and the sequencer's `Exhibit` | `rollback_evidence`, `RollbackEvidence`, `EndorsedBatch` |
| The builder's `mandate`, `Mandate` | `posting_lease`, `PostingLease` |
| The exchange's `Seat`, and the load tool's | `Listener`, `Holder` |
| The desk's `Run`, and the store's | `RunFills`, `SortedRun` |
