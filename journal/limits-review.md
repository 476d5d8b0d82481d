# A review of the limits

A known issue may move to [the manual's limits](../docs/limits.md) only if no design removes it. A model that wrote none of the arguments in [the core's entry](limits-core.md), [the wallet's](limits-wallet.md) and
[Resuming](resuming.md) looked for such a design, and read each sentence against the code. It ran nothing and built none of the designs below.

A cost is not an impossibility. Where a design removes an issue at a price, the issue stays known, and only the part that nothing removes is a limit.

| Claim | Verdict |
|---|---|
| A refused action is taken after a rebuild | Does not hold |
| A backup goes unnoticed | Holds only after a reboot |
| The time of a taken offer | Does not hold |
| A stolen machine of three, and a lying ledger leader | Hold only if the liar can also keep the other two apart |
| A follower's disk is full | Holds for its vote, and not for its exit |
| A replica after a power cut | Holds, but not for an orderly reboot |
| A crowd of addresses | Holds, and the sentence promised too much |
| Lost disks, late receipts, a freeze, printing, swap and a short builder | Hold, with corrected sentences |

## Arguments that fail

### A refused action that is taken after a rebuild

The argument joins two claims. That a dishonest gateway can pass on what it has refused is true, and is a limit. The known issue was another: honest sequencers refuse an action for good, and take it after a rebuild.

For that, the argument says that a refused action and a new one can be the same bytes, and that refusing both would freeze every earlier note. The last step is wrong. The sequencers read each action. After a rebuild they could take on an earlier note
only a move in which nothing changes hands but the fee, which is what `Purse::hard_cancel_all` signs today. Such a move does no harm if it was once refused, and its successors are new notes, which no refused action can spend unless it was chained on that very move.
`may_predate_rebuild` nearly tells which actions this concerns, and the circuit would not change. It costs a fee for each note, ends the offers and orders from before the rebuild, and needs clients to make that move when they are told to.
An order that signs its time would do as well, as the argument itself says.

The wallet does spend a refused payment's note before it says `refused`, and says `unknown` if it cannot. But that move is in the same log as the refusal, so the loss that leads to a rebuild can take both.

> **Known issue.** A refused action can still be taken after a rebuild, if someone sends it again without `resend`. The wallet spends its note before it says `refused`, so it is exposed only if the rebuild loses that move too.
>
> **Limit.** A gateway can pass on an action that it has refused, so the wallet spends its note before it says `refused`, and other clients must too.

### A backup that nobody can contradict

The two pasts look alike only if the machines' memory is lost in both. The [memo](resuming.md) now outlasts a restore without a reboot, and names a log that the restored disk lacks. That is proof of the loss, on every sequencer.
But `Memo::claim` treats a memo that does not fit as none, and `renounce` deletes it. A group that kept the memo's last entry as a floor would refuse to go on below it. A lone sequencer keeps no memo, and could.

With a reboot, the argument holds. The rest gives one note two receipts with honest parties, and can be fixed.

> **Known issue.** † Sequencers that all go back to a backup without a reboot could tell so from their memos, and do not. If no batch or gateway shows the loss, a note can get a second receipt.
>
> **Limit.** If all sequencers go back to a backup and their machines reboot, that goes unnoticed for as long as no batch shows the loss and no gateway that answers remembers a lost receipt.

### When an offer was taken

The argument shows that a maker cannot *verify* the moment. By that measure no fill has a time either, yet `history` shows the exchange's word as exact, and the fifth rules post the operator's masked clock with a standing order's later fills.
The argument names the design that would do the same for an offer, and drops it for its posted bytes. The row is now marked, so it is no longer a wrong answer. It is still early with honest parties, and that can be fixed.

> **Known issue.** † A taken offer can be dated 12 blocks early in its maker's `history`, and is marked as approximate.

### One liar among three

Both arguments use the bound of four members for one liar. That bound needs a network that can keep the two honest members apart for any time. If those two reach each other within a known time, three members with signatures are enough,
as in XPaxos or Sync HotStuff. Ledger blocks are 12 s apart, which leaves room for such a wait. Sequencers also have the ledger as a fourth party: all members could sign each receipt, and drop a silent one only by a ledger transaction that it has time to answer.
A failover would then take blocks in place of a second, which is a good reason not to build it.

Today's liar needs no hold on the network. And five ledger replicas are no safer than three, as Raft trusts its leader.

> **Known issue.** A stolen machine that runs both a sequencer and a builder, as one must where there are only three, can void the receipts in flight.
>
> **Known issue.** † A wallet outvotes a ledger replica that lies to it, but a lying leader can give its followers different histories.
>
> **Limit.** In a group of three, a member that lies, and can also keep the other two apart, can give them different histories.

### A follower's disk is full

The argument itself calls the exit a choice, and `a_follower_waits_for_room_when_its_disk_is_full` describes the design without it. The group also goes on only while a majority has room.

> **Known issue.** A follower whose disk fills up exits, and must be started again once there is room.
>
> **Limit.** A replica whose disk is full cannot confirm anything, so it counts as down.

### A reboot

The argument holds for a power cut, unless a machine has a counter that no backup restores and that is as quick as a sync. It does not hold for an orderly reboot, which a witness covers. Only a group of three has witnesses, and
no argument says that five could not. When the review began, a member of three also named none until another had been silent for a minute, which was worse than 0.4.0. That condition is gone.

> **Known issue.** † In a group of five, a replica whose machine reboots in order can wait for members that are down.
>
> **Limit.** A replica whose machine has lost power or crashed cannot tell its disk from an old copy, so it may wait for members that are down, or for `veil cluster trust-disk`.

## Arguments that hold, with corrected sentences

| What was wrong with the sentence | The limit |
|---|---|
| It said that a crowd cannot have trades refused. That is true of memory alone. `Door::admit` closes each new connection once the descriptors are used up, whatever it would have sent | A large enough crowd of addresses can have large requests refused, and can use up a node's connections, which shuts new clients out. |
| It said that the bond pays for a lost receipt. Rule C3 pays half of a fixed penalty for each leg, and only after a challenge | If most of the sequencers' disks are lost, so are the receipts that only they held, and a challenge then wins a fixed penalty and not the trade. |
| It left out a prover that stalls in bouts and a spell of reorganizations, which the argument covers. It named the ledger's speed where the link's is meant | Receipts that are already given can be late after an outage of over three minutes, or the loss of every builder's disk on a long chain. So they can if the provers or the link to the ledger suddenly lose over half their speed, a prover starts to stall in bouts, or the ledger starts to reorganize at half of its blocks or more. |
| By rule F1 a chain freezes only if an inbox entry waits, and the old issue's cause was left out | A chain freezes for good if a deposit or an exit waits longer than its exit delay, as it may while provers are down or starved, so keep that delay far longer than any outage. |
| It read as if appending were enough, with no kill. For a kill the argument rests on today's system calls, and the reviewer found no better call | A command can count as interrupted although it printed `done`, if the power fails just then or it is killed while appending to a file, so scripts should use `--request-id`. |
| It implied that locked memory is safe, though hibernation writes it. Only the `veil wallet` commands lock theirs, so nodes had dropped out of the list | Keys and notes can be written to swap unless the system forbids that or lets a wallet lock all of its memory, and hibernation writes them even then, so turn swap off or encrypt it. |
| The leak can be avoided. What cannot is the choice between it and a pass over the chain | A builder that has no room for all final batches cannot hide a look-up without a pass over all that it lacks, so it shows a ledger replica which 256 batches it wants. |

## Known issues that vanished

Each known issue of 0.4.0 was traced to a fix with a test, a limit, or a line that is still listed. Beside the cases above, three parts had none: a prover that stalls in bouts, a ledger that keeps reorganizing, and a node's keys in swap.
The corrected sentences have them again.

## Two arguments of 0.7.0

Another model, which wrote neither, checked these against the code and looked for a design that removes each.

**[A majority that is only cut off](one-command-recovery.md#a-majority-that-is-only-cut-off): holds.** The three pasts need only that some set of nodes may go on alone, and that a recovery may go on without that same set. A witness or a lease makes the set larger, and it can then be cut off whole.
The argument does not cover sequencers that still reach the ledger. A rule could make the recovered group wait until they must have stopped, where today only the usual times do that. The limit's words "until news can reach it" rightly leave that case out.
The news goes only to addresses that the group has left, so it does not find an old machine whose address was given to its successor.

**[A whole cluster that returns](eras.md#a-whole-cluster-that-returns): holds, but only beside the promise that orders stay open through a planned stop.** No node in the first place can tell the two pasts apart. The copy cannot tell it either, as it must be able to run when that place is unreachable.
Suspending after every whole stop would remove the loss, so this is a conflict of two promises, and the limit's sentence names the other one. Without that promise it would be a known issue.
The reason given against the operator's confirmation is too quick. Required beside the memos, it would bring back no order that they do not. But an operator who confirms by mistake revives the order all the same, so it only narrows the case.
