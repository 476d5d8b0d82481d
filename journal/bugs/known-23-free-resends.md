# Strangers could fill the table of refused resends

Found by a model that stressed real processes. Halving the room for far expiries had only slowed it.

**How it showed.** A client with no funds resent actions on notes that do not exist. With the table full, an honest resend that could not be accepted stayed unknown, and its note was held up.

**Cause.** A final refusal must be remembered until the order expires, and anyone could ask for one for free.

**Fix.** Under the fourth rules the table has a second half, only for resends that spend a live note. A leader gives each note 16 of those, and a live note takes a deposit or a fee. This also reopens a table that was full.

**Test.** `a_resend_of_a_live_note_is_refused_though_strangers_have_taken_all_the_common_tombstones`.

**Cost.** Up to 60 MB more in memory and in snapshots.

**What remains.** During such a flood, a resend none of whose notes exists stays unknown until it expires. It holds up no funds, and nothing tells it from the flood's own. A rate for each address or a lossy filter
would only move the limit, or refuse honest new actions.
