# Three suspected faults of the third rules

A model found them by reading.

**An endorsement names no parent root.** Naming one would not help, as a batch that a rebuild gave up has the same parent as the one that takes its place. What keeps it out is that heights never go back (rule B2), once a later batch has settled.

**One pad could encrypt two changes.** That needs one signed order to be filled for two amounts, and both to be posted, the first in a batch that was then given up. An offer has one amount, and a wallet signs again with a new salt.
An exchange moves on to the next link after a receipt. So it takes a rebuild together with an exchange that is dishonest, and that one sees both amounts anyway. Nothing was changed.

**After a fall of the fee, a withdrawal that was signed for the old one is refused.** The rules would take it, but it would pay less than its sender expects, and make a note that a purse has not planned for.
The refusal is `FeeChanged`, it is true, and the manual describes it. Nothing was changed.
