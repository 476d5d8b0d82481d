# Growing and shrinking a group

## Problem

A model that tried 0.4.0 as an operator could not add or remove a replica, and a lone one could not even move. openraft can change a membership, but three things of ours stood in the way.
[Rejoining](safe-rejoin.md) happens before Raft starts, and counted a fixed list. Every caller kept its replicas by position. And an epoch's commands must follow each other in the log with nothing between them.

## Options

Only the chosen ones were built. The others were ruled out by argument.

| Question | Option | Why not, or why |
|---|---|---|
| Who drives a change? | The command, step by step | It would have to run for the hours that a copy takes, and the operator starts the new nodes only after it has written their folders |
| | **The leader, from the roster** | A new member brings the news as a [moved one](moving-replicas.md) does. Each step follows from the roster and the log, so there is nothing to resume |
| What names a member? | A number that is never used again | Tables and bit sets in five crates would have to grow |
| | **One of seven seats** | Taking a used seat counts as a move, which already fences the old machine off. Callers keep vacant routes, so their positions stay fixed |
| Where are addresses? | In the log | A member with an empty disk needs them before it has a log |
| | **In the roster** | The log says only which seats vote |
| How does the entry get in? | `change_membership` | It appends whenever it likes, so the next command's precondition fails and the epoch ends. That deposes every exchange's leader, three times for each change |
| | **`append_membership`, from the queue of commands** | The epoch goes on. Commands wait for one commit, as openraft does not say when it has appended the entry |
| One at a time? | Promote each learner when it is ready | A group of one would spend the second copy as a group of two, which any failure stops |
| | **In pairs, through a joint membership** | |

## The rule for rejoining

Majorities are those of the newest log that answers. A change that this log lacks was committed by a majority of its voters, so it is found like any other commit.

That fails when the forgetful members are a minority of today's voters and a majority of an earlier set. The plain case is a founder that was alone, and comes back with an empty disk and its first `node.toml`: it would found a new chain.
So a replica keeps a second copy of the roster beside its settings, and a member that cannot show a running majority waits for every seat that has not left.

`crates/replication/src/resizing/model.rs` checks this. It takes the real steps from one member to three, five, three and another one, and puts every set of answers to the real rule. I wrote it after the rule and before the rule first ran.
No case lacks a commit. One does if the roster goes back with the disk.
It leaves out entries that are not committed, seats that are used again, memos and witnesses. For the last two I only argued: a member resumes only within a majority by both the log and the roster, and a witness speaks only for an unchanged roster.

Every member writes its log's first entry itself. Two newcomers that wrote their own settings there would have been a majority of it, so a member copies the founders from the others, and starts Raft only once the newest log names it.

## Wallets

A wallet [puts reads to a vote](lying-replicas.md), so a replica that could name new replicas could outvote the rest. A wallet therefore takes one in only on the word of a majority of those that it has.
It stores only those. My first version stored its whole list, which would have made a liar's word that a replica had moved outlast that replica's outage.

A wallet that was given the new list while two newcomers still copied their data had one answer of three, and so no majority. I found that by reading. It now leaves out a member that itself says that it is joining.

Only members that were added after the founding are discovered. A caller that was given some of the founders, or proxies for them, keeps to those.

Gateways tell wallets of each other from the list that the operator's commands send them. That missed a wallet that was away throughout, so ledger replicas get the addresses too, and give them out with the genesis.
Putting them into the charter would do both, but adding a gateway would then need two governor keys and a final block.

## Under load

In one run on four shared cores, both groups went from one member to five and back to three at 100 trades a second. None of 4,462 trades was refused or late, and the longest pause was 38 ms.
The chain was young, so there was almost nothing to copy. I did not resize at peak load, or on a long chain.

## What is left

- A whole folder that goes back to before its group grew has lost both copies of the roster. A lone member listens for two seconds before it goes on, and the leader calls every member four times a second, so this needs the others to be down or cut off too.
  A leader that finds later that its group has gone on stops.
- A member that was added and never started counts as silent, so a reboot may wait for it. Nobody can tell it from one that has voted and is down.
- A wallet or node that is away while every address that it knows is removed must be given a new one.
