# A refused action got a receipt after a rebuild

Reasoned by a model when rebuilds were written, and shown on real processes by another.

**Cause.** Final refusals are kept only by the sequencers, and a rebuild follows the loss of their data.

**Fix.** Nothing can tell which actions were refused, but a refusal is always safe. So after a rebuild, a resend that has not been accepted is refused if all its inputs may be older than the
rebuild. First copies are taken as ever. The same holds after `trust_disk`, and after a start on a log that is ten minutes old. The refusals that the old state still has are carried over. The rebuilt state also has the ledger's charter from the start, and not that of genesis.

**Tests.** `after_a_rebuild_a_resend_on_an_earlier_note_is_refused_and_others_are_taken`, and `tests/repro/refusal_after_rebuild.py`.

**Cost.** An action on such a note whose first copy is lost, as in a failover, must be signed again. That happens once for each note, and for every resent revocation.

**What remains.** An action does not say when it was signed. So one that was refused is still taken if someone sends it again without `resend`, or if the sequencers go back to a younger backup that
lacks no batch and therefore needs no rebuild. The first has no fix within this protocol. Take one past in which the action was refused and the disks were lost, and another in which it was signed
after the rebuild. The sequencers see the same bytes in both, and refusing in both would freeze every earlier note. An order would have to sign its time, which changes the circuit.

| Considered | Why it fails |
|---|---|
| Gateways remember refusals, and mark later copies as resends | The sender picks the gateway, and one that has restarted remembers nothing |
| Put each refusal on the ledger before giving it | A refusal would take four blocks and cost gas, and a resend needs no funds |
| Refuse every action on earlier notes whose orders could have been signed before the rebuild | An order may expire as late as its owner likes, so that is every order |
| Take such an action only with a mark in its salt that names the rebuild | It ends every resting order and offer, and freezes the notes of each client that does not know the mark |

A copy that [waited in a paused gateway](paused_gateway_revives_refused.md) was the way in which that could happen with honest parties, and is now refused however long it was held up.

So this is one case of [losing most disks](known-4-most-disks-lost.md): a refusal is kept by the same majority as a receipt. `a_refusal_outlasts_a_rebuild_even_for_a_copy_that_is_not_marked_as_a_resend` is expected to fail.

## Two later designs, neither built

[A review](../limits-review.md#a-refused-action-that-is-taken-after-a-rebuild) showed that this can be fixed at a price. A model then traced what two designs would take.

| Design | Price |
|---|---|
| After a rebuild, take only a move on an earlier note | The sequencers mark the earlier notes at every fence, and a power cut of ten minutes makes one. So each such cut would end every offer and cost a fee for every note. It needs a new refusal, and a retry through a move in each of the wallet's payments, offers, acceptances and withdrawals, in `Purse`, the load tool and the fault harness. Any other client could spend nothing until it was rewritten |
| Refuse an action on earlier notes if it expires within ten minutes of the fence | It is a few lines, and covers all that the wallet sends, as that is signed for ten minutes. But `veil load` signs for five, and any client may. All of such a client's new actions would be refused for the other five minutes after each fence. An action that is signed for longer would still be taken |

The second trades a rare wrong answer for a certain outage. The first is right, but should wait until a loss of the log can be told from a long power cut.

A third design would put the signer's ledger height inside each sealed leg, and treat an action whose legs are all older than the fence as a resend. It needs no change to the circuit, and only the owner or a gateway could alter that height.
It changes the sealed format and every client, protects no client that leaves it out, and refuses new actions of a signer whose view of the ledger is stale. It was not built either.

A fourth would refuse an action on earlier notes if it expires within a time `W` of the fence, or more than `W` from now. An action that was signed for longer than `W` only has to wait until its last `W`, and is then taken.
To close that, the sequencers would have to leave such actions without any final refusal, and every client that signs for less than `W` would still be shut out after each fence.

## The fix

Each copy of an action now [names the sequencers' era](../eras.md#actions), and the test above passes.
