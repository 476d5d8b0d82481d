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
| A floor at every stop of a majority | It would also cover a plain copy of a disk. But each power cut would end all waiting transactions, and no program could count on nonce 0 on any chain |
| **A floor that the ledger keeps outside its blocks** | Chosen |

The first design put the floor into the upper half of the header's `fork`, which needed no new format. It was dropped before it was built. Headers have no time, so a quiet chain that is restored makes the very blocks again that it lost,
and the sequencers and wallets that saw those go on. Any floor in a block would have changed their hashes, and each such restore would have ended in "the base ledger has lost final blocks".

So the chain's rule only lets a nonce jump to a multiple of 2^32, and the pool enforces the floor, as it does refusals. An auditor cannot check the floor, but it never could check a refusal.

## When it is raised

A restore, an import and `trust-disk` all begin a new reign of the replicated log. The state records the reign of its floor, and a leader of another reign logs a floor before any block. The three commands thus have no code for it, and a new way to give up data cannot forget it.
The one gap was an import that adds no block to a lone replica, which now begins a reign too.

The floor comes with three blocks. Without them, a transaction below the floor could still be in a block that is not final, a reorganization could bring others back, and a wallet would see entries of its register that were about to vanish.
With them, the floor is simply a final nonce, and a wallet needs no new state: its transaction is displaced, and it signs again by the register's rules.

## Its value

A first guess was that a floor must be above those of the lost history, which needs a right clock. It only has to *differ* from them: a nonce that is 2^32 ahead is never reached.
The time gives that when the clock is right, and a random step when it is visibly wrong. The reign itself would not do, as under a clock that is behind, two restores of one backup get the same one.

A transaction that was signed for a higher, lost floor needed care. The wallet fills the gap before its last nonce with blanks, and would have signed billions. `Trace` now calls such a transaction displaced, and the wallet does not count it.

## What remains

- Two restores of one backup get the same floor if their clocks show the same plausible second, or with a chance of 1 in 65,536 if both are visibly wrong.
- A replica that starts on a plain copy, with no import or trust, cannot tell that from a restart. A second model found that this is no limit, as the floor could be raised whenever no majority's memos vouch for the disks. It is a known issue.
- A block that the backup has, but not as final, stays. If the lost ledger undid it and then refused one of its transactions, that one is paid. Dropping those blocks instead would undo payments that had become final, which is the usual case.
- A chain with the sixth rules has no floor, and its exports no longer have refusals. The commands that export and restore say so.

## A later receipt key endorses

Rule P8 wanted the key of a batch's own height, so a backup's unsettled trades were stuck if that key was lost, and held up every later batch. Now any later key will do.
That gives a later key no power, as it could already break those receipts by endorsing a higher batch. Allowing only the key in force would void the endorsements on their way at each further replacement.
