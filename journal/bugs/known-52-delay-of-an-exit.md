# The README understated the delay of an exit

**Found by.** A model, by reading.

**Cause.** It gave nine days only for an owner who has just the phrase, though a wallet that had quoted had that bound too.

**Fix.** The wallet was [brought within the shorter bound](known-22-exit-after-quotes.md), so the sentence is true under the third rules. The first trade's page now names its later waits.
