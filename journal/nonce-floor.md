# A floor under nonces, and the rest of the seventh rules

A language model designed and tested this.

## The problem

The ledger keeps refusals outside its blocks. After a restore it no longer knew those from after the backup, so a copy of a refused transfer was paid once its account had the funds.
Release 0.6.0 [put the refusals into exports](bugs/refused_transfer_paid_after_restore.md). That left three holes: there might be no export, an export with no new block was skipped, and `GetRefusals` showed anyone each refused sender and cause.
`restore_forgets_refusal.py` and `export_in_same_block_loses_refusal.py` show the first two. No record can close the first, as any record can be lost. So the ledger has to end what it might have refused, without knowing what that is.

## The options

| Option | Why it lost |
|---|---|
| Sign the number of restores into each transaction | It changes every client's format, and two restores of one backup count alike |
| An expiry in each transaction | A refusal is untrue until it has passed, and a restore turns heights back |
| A floor under nonces that a call or a header states | See below |
| A floor at every stop of a majority | It lost at first, as each power cut would end all waiting transactions. It was [taken later](#when-it-is-raised), for the stops that no memos vouch for |
| **A floor that the ledger keeps outside its blocks** | Chosen |

The first design put the floor into the upper half of the header's `fork`, which needed no new format. It was dropped before it was built. Headers have no time, so a quiet chain that is restored makes the very blocks again that it lost,
and the sequencers and wallets that saw those go on. Any floor in a block would have changed their hashes, and each such restore would have ended in "the base ledger has lost final blocks".

So the chain's rule only lets a nonce jump to a multiple of 2^32, and the pool enforces the floor, as it does refusals. An auditor cannot check the floor, but it never could check a refusal.

## When it is raised

At first the floor was raised only in a new reign of the replicated log, which a restore, an import and `trust-disk` all begin. A start on plain copies begins none, and paid what had been refused since.
Such disks are byte for byte those of a power cut, so both must get a floor. The sequencers already had the test for that, which is a [break](eras.md). The state now records the entry that raised its floor, and each new leader asks whether a majority has run since, or has resumed from its memos.
If not, it logs a floor before any block. A new chain asks about its first entry, and so starts at nonce 0.

The price is that a power cut or a reboot of most replicas ends the waiting transactions, which wallets sign again, and uses up three blocks. The gain is that the import of a lone replica needs no special case, and the manual no warning.
The reign was expected to go too, and could not. A group whose disks are all given up is founded again and counts its entries from one, so it shows no break.

The floor comes with three blocks. Without them, a transaction below the floor could still be in a block that is not final, a reorganization could bring others back, and a wallet would see entries of its register that were about to vanish.
With them, the floor is simply a final nonce, and a wallet needs no new state: its transaction is displaced, and it signs again by the register's rules.

## Its value

A first guess was that a floor must be above those of the lost history, which needs a right clock. It only has to *differ* from them: a nonce that is 2^32 ahead is never reached.
The time gives that when the clock is right, and a random step when it is visibly wrong. The reign itself would not do, as under a clock that is behind, two restores of one backup get the same one.

A transaction that was signed for a higher, lost floor needed care. The wallet fills the gap before its last nonce with blanks, and would have signed billions. `Trace` now calls such a transaction displaced, and the wallet does not count it.

## What remains

- Two restores of one backup get the same floor if their clocks show the same plausible second, or with a chance of 1 in 65,536 if both are visibly wrong.
- A block that the backup has, but not as final, stays. If the lost ledger undid it and then refused one of its transactions, that one is paid. Dropping those blocks instead would undo payments that had become final, which is the usual case.
- A chain with the sixth rules has no floor, as the next section explains.

## Before the seventh rules

The floor first replaced the refusals in exports for every chain. That was a step back for one that had yet to start the seventh rules, so such a chain's exports have them again. `GetRefusals` lists nothing once the decree is final, as any export then brings a floor.

A refusal that neither the backup nor the export has is beyond any design that keeps those rules. They give an account exactly one next nonce, and a transaction has no date. So the copy of a refused transfer is byte for byte what its owner could sign afresh, and the restored ledger must take both or neither.
A restore could take neither until the governor has started the seventh rules. That is a change of rules, which shuts out every wallet of 0.6.0. It would also freeze the chain of an operator who cannot reach the governor's keys, as no exit could be sent meanwhile. So it was not built, and the restore warns.

## A later receipt key endorses

Rule P8 wanted the key of a batch's own height, so a backup's unsettled trades were stuck if that key was lost, and held up every later batch. Now any later key will do.
That gives a later key no power, as it could already break those receipts by endorsing a higher batch. Allowing only the key in force would void the endorsements on their way at each further replacement.
