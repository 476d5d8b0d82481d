# Why a trade needed 0.9 moves

## The problem

The first run through desks took 0.9 moves and 448 posted bytes a trade ([load-through-desks](load-through-desks.md)). The aim is 195 bytes, which allows about 0.04 moves.
A move also costs the sequencers and the provers as much as a trade. A model put a counter on each place where the desk signs one.

| Cause | How often | Lasts |
|---|---|---|
| A deposit is moved before an exchange sees it | Once for each trader | Until all have traded |
| A maker's first quote on one side of a market | Once for each of up to 198,000 places | Until all are quoted |
| Any other maker's order is split off | Up to once for each such trade, which is a fifth of all | For ever |
| The note that was split from is moved again before its next immediate order | Up to the same | For ever |
| A busy taker's notes are halved | Up to 127 times for each asset, and most in a stall | Once |
| A quote is topped up, or gives its proceeds back | About 0.02 a trade | For ever |

The first two are most of a short run. The first guess was that quotes' top-ups were the waste, and it was wrong.

## What changed

Five runs had the same 20,523 trades of 300 traders, with one change off at a time. The counts are of moves signed by traders who are no market makers. The one prover
was too slow, so the first run refused 26 trades and the others 1,900 to 3,500. That understates the gains. Each is one run.

| Run | Splits | Moves only to ready a note |
|---|---|---|
| All three changes | 488 | 301 |
| Without reusing small notes | 2,030 | 298 |
| Without keeping a sender ready | 498 | 650 |
| Without larger top-ups | 498 | 299 |
| With none | 2,048 | 1,595 |

1. **An order rests on a small note as it is.** Before, the note had to hold one asset in nearly the exact amount. Now it may hold more, and other assets, if half of what is available of each stays in free notes.
2. **A note that was ready for orders stays so when it sends a move.** Its owner's next withdrawal then needs the move, if there is one.
3. **A quote that runs out takes as much again as it has traded.** It still signs for at most four times its amount. These runs were too short to show a gain, with about 100 top-ups each. In the simulation,
   200 fills of one quote take at most eight moves.
4. **Only orders that came within 250 ms of each other count as a crowd.** In a stall at 4,000 trades a second, desks had signed 8,000 halvings, which added to the backlog. This one's gain was not measured alone.

The first change was narrowed twice after that table, so today's gain is smaller, and was not counted again.

- 4,096 quotes set at once took the large notes that had been halved for them to split from, and missed their deadline.
- An order took a note with half of its wallet's FEE. A note with spare FEE is now never taken, which covers the first case too.

The second change left those halves marked as shown, so a hard cancel spent twelve notes for nothing. They now keep their parent's mark.

## What was weighed and dropped

| Option | Judgement |
|---|---|
| Show a deposit to the exchange as it is | It saves a move for each trader, and ties the trader to its ledger account |
| Rest any order on the wallet's main note, and split only on demand | It removes the third cause. But all of the funds then wait whenever that exchange is away, and another device can spend none of them |
| Do that only for orders that last a few seconds | Only the load tool places such orders, so it would flatter the figure |
| Open all makers' quotes before the clock starts | It hides those moves from the waits, and posts as many bytes |

## Where it stands

**The aim of 195 bytes is not met.** With 400,000 new traders at 5,000 trades a second, the first 51 s took 0.62 moves a trade, and their last five 0.47. By calculation, that is 306 and 278 bytes.

No longer run fitted the machine. For 20 minutes at 30,000 a second, the first two causes come to 0.017 a trade, or about 0.03 in shares. Top-ups add 0.02, and other makers' splits perhaps 0.05.
That estimate is 0.09 to 0.10 moves, or 205 to 208 bytes. To reach 195, a resting order must need no note of its own.
