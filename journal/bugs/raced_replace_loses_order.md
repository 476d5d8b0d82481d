# A refused `replace` loses the old order if another device spends meanwhile

A model found it on real processes. It is open, and no fix has been tried.

**How it showed.** A replacement paused the old order and merged its note. Another device withdrew before the new order arrived. `replace` was `refused`, and said that the old order was off the book, though there were funds to put it back.

**Cause, by reading.** Neither the second try nor `put_back` asks the operator again, so both sign on the note that is spent.

**Next step.** Catch up with the operator before each.
