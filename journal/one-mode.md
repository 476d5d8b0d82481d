# Trading in one mode

A language model made this change. Its claims come from reading, except where a test is named.

## The problem

Release 0.6.0 traded at two format levels, under six versions of the rules, and beside nodes of 0.5.0. Twenty of its 106 known issues arose only in an old mode or from old data.
Every change to the order path had to be right in each mode, and `veil-order-sim` played 127 scenarios twice for that.

## Options

| Option | Judgement |
|---|---|
| Keep the modes, and fix each issue | Most cannot be fixed. Level 1 is defined by what 0.5.0 can read, and the fifth rules by what their proofs check |
| Refuse to start on old data | It is the least code, but an old log holds receipts that have no proof yet, and an old backup may be the only one |
| Have nodes start the new rules themselves | That takes the governor's keys, which no node has |
| **Start, settle and pay exits, but admit nothing new** | Chosen. Replay and proving stay as they were, and one check in the leader's admission replaces the modes |

A node now starts at level 2, and notes that in its folder, which stops 0.5.0 from opening it. Level 2 stays, so that a cluster of 0.6.0 can roll while it trades.
The check of the rules is in the leader's admission and not in the replicated state, or old logs would replay differently.

A dishonest operator would ignore that check, so the wallet makes its own, in the one function through which commands plan their actions. It is not in `Purse`, because the tests of recovery must still
make the actions of old chains. The desk always pins, so what it signs is void under older rules.

Wallets used to pin only from two blocks after the sixth rules began, so that the sequencers heard first. That delay would now be a refusal, and it protected trades that no longer happen, so it went.

## What was signed without a pin

Rows from before the sixth rules end when the table reaches level 3. That removes the stops which level 1 did not date, and the mandates which 0.5.0 did not mark.
The table's existing bound on void rows does it, set to the first pinned row. A test of each row's pin would have needed new state, and would cost something on every fill.

The plan was also to have wallets revoke their unpinned offers. I did not build that, because it protects nobody:

- If the offer's note is final, its balances are fixed, and the signature is as safe as a pinned one. Revoking it would cost a fee and a sound offer.
- If the note is not final, a dishonest operator can settle it with other amounts and take the offer in the same batch. A revocation is an action that this operator must accept, or an inbox entry that it may put after that batch.

`without_pins_an_order_keeps_to_its_size_only_if_the_fill_before_it_settles_as_shown` shows both cases. The same argument holds for rows, so ending them is no defence against such an operator either.
A second model found by reading that it leaves out a note whose receipt was broken. The operator then needs a live signature on that note's predecessor, which the owner could spend first. That takes a lost batch from before the sixth rules and an offer that has not expired, and nothing was built for it.

## Stored leftovers

| Leftover | Choice |
|---|---|
| Orders that 0.5.0 converted or signed | `--place-again` declines them. Such a folder has no `upgraded-orders` record, which is how the command knows |
| An order of 0.4.0 at the first exchange | It was sent to its market's home, which was wrong if its owner had named that exchange. Now it is declined unless the two are the same |
| Times that 0.5.0 guessed | Nothing marks a guess, so every saved time of a row with a receipt from under the fifth rules is approximate. Most of those were right, and `/fills` still has them |
| Fees that were not carried over | They are null. A maker's true zero is null too, if the chain began before the fifth rules and the order's time is not known |
| Ids that ended at level 1 | The log kept no final row, and stored a refusal as a cancel. Nothing can bring that back, and forgetting those ids would let a repeat place the order again |

## A wrong guess

I expected the lead about old provers to concern only 0.1.0 and 0.2.0. The fixtures showed that provers of 0.3.0 and beddc04 have no ledger in their settings either, and that no upgrade gave them one.
They heard of no revocation, and `raise-formats` waited for them in vain. `veil cluster upgrade` now adds the setting, and a prover does not start without it.
