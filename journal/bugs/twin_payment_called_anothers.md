# A folder was told that someone else had paid, when its own phrase had

A model found this on real processes. Two folders of one phrase paid one invoice at once, and in 5 of 25 races one was refused. The invoice was paid once, but a payer who believed the refusal would ask for a new one.

**Cause.** A folder caught up, then looked the invoice up, and then sent its payment. It did not know of its twin's payment if that came after the first step.

**Fix.** If the invoice or the folder's own note turns out to be spent, the folder catches up again and looks for its phrase's payment. Accepting an offer is the same code.

**Not taken.** Signing again on the new note would pay after a refusal, which no other command does.

**Test.** `a_folder_that_loses_a_race_to_pay_gets_the_receipt_of_its_twin`.

**What remains.** If the payment needs a move first, the twin may have made only that move so far. The folder is then told, truly, that another device has spent its note.
