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
