# Paying for no move of an order that cannot be finished

A model made and checked this design.

**The problem.** The desk planned one step at a time. A wallet with 200 notes and the FEE for 100 actions made 100 merges for one sale, and was then refused for lack of FEE. `tests/repro/refused_sale_burns_fees.py` showed that.

| Option | Result |
|---|---|
| Count the notes that a need takes, and compare with the FEE | FEE lies in pieces too, and each top-up brings only half of a note's. A count needs slack for that, and then refuses orders that can be paid. It was not built |
| Plan all moves at once, and keep the plan | Other orders take notes meanwhile, so it would need repairs. It belongs with a new way of choosing notes |
| **Play the same planner on a copy of the notes before each step** | It is as exact as the copy, and stays so when the planner changes. A wallet with the FEE for eight actions a note skips it |

**What failed.** The first rehearsal passed, and the real plan then ran out after one move, with 75 fees for 70 notes. Notes of equal size were ranked by their keys, and a top-up gives its note a new key. So the next step chose another target, which had no FEE.
Equal notes now go by their FEE. The test that found this makes a call with each amount of FEE in turn, and wants it done or free of charge.

Two orders in different assets each rehearsed with all of the FEE, and with 90 fees both ran out. So while FEE is scarce, only one waiter at a time makes moves.

**What is left.** A rehearsal cannot know what other calls or devices will spend before the last move, nor whether the order will miss its deadline or be turned away by the market. The merges that were made then spare the next attempt those moves.
