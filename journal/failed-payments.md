# Only `done` uses up a payment's request id

## The problem

Release 0.6.0 promised that a payment which was `refused` under a request id would never take effect in any folder of the phrase. Models that tested it found three faults in that promise.

- **It cost money.** Each refusal paid for a move that barred the id. A wallet that had been paid by invoice has the FEE for four actions, so four mistyped withdrawals left it unable to make the right one.
- **It leaked.** Each refusal was also entered on the ledger. A watcher with no key dated both refusals of `refusal_shows_on_ledger.py` to within a block.
- **It could still be broken.** In `reorg_frees_refused_id.py`, a reorganization dropped that entry and a rebuild brought the invoice back. A second folder then paid the id, while the first went on saying `refused`.

The promise rested on a record that can be lost, and each fix had added another record: a move, then an entry in the register, then entries for old refusals, then decoy calls to hide the reading of those.

## The options

| Option | A payment that is turned down | What is left |
|---|---|---|
| Say `refused` only once the bar is final | Costs a fee, and a minute or two | A wallet with no FEE still needs `failed`, so programs must handle both |
| Never use the id up (chosen) | Costs nothing, and is answered at once | A program must keep the id, as it already had to after `failed` |

The first was not built. The second removes about 400 lines, and needs nothing new to pay at most once, because earmarks and registers already make all tries conflict.

## What was less simple than expected

- **A transfer that the ledger has refused had given up its nonce for good.** The first idea was to write nothing, and let a rerun renew the nonce. But that would bind the rerun to accounts which may never hold the funds again, and would let another folder pay the missing part of a transfer that was `done` in part. So a register now begins a new try once every part has been given up.
- **A rerun that finds its receipt broken does not pay at once.** Its owner may only have wanted to see the receipt. It looks for another folder's payment, and otherwise fails. The next run pays.
- **A failure is `unknown` while another run of the id waits in the same folder,** since that one may yet pay. A saved refusal used to stop it.
- **The bar had been a check as well.** When a gateway hid a withdrawal's earmark, the new one was refused as spent, and only the failure of the bar made that `unknown`. An existing test of lying gateways caught the `failed` that took its place. A named withdrawal or offer whose move is refused so is now `unknown`.
- **Old refusals stay.** Their owners were told to take a new id, and may have paid under that. Bars that are moves, and those of transfers and deposits, are found by look-ups that a payment makes anyway, but for one more in `pay` and `accept`. At first the other entries of 0.6.0 were no longer read, as asking for them dates each payment unless every command makes a decoy call.
  But a second folder then made an offer that the first called `refused`. So they are read again, with that decoy, on a chain that began before the seventh rules. A newer chain can have none, and its wallets make neither call.
- **One offer still needs a new id.** If its note was made and then spent otherwise, no folder can tell whether another had signed an offer on it and revoked that. A second note could revive a revoked offer.
- **The API answers 400 or 503.** Status 409 tells programs to take a new id, which is now the one unsafe thing to do.

## Funds that have just arrived

A served call that lacked funds had the wallet look for payments only while its own folder had an open invoice. No folder can know of another's invoices, offers or deposits, so it now always looks.
That would have delayed every setting of a maker with one side sold out, and left its other prices stale. So only the setting that lacks funds waits, unless its name has a standing quote, which may have to move before the others can.
Skipping the look after a few refusals in a row was rejected, because the next call could then be refused wrongly.
