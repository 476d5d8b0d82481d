# A builder could spoil a batch for the next one in line

A model found it on real processes at 4594b78. A mock with a builder's certificate passed a batch on with one bit changed in a trader's signature. The mock was removed and the operator's key replaced.
The honest builder still held the spoiled batch, and settled nothing until it was restarted. The receipt was 100 blocks late by then.

**Cause.** A builder checked only the endorsement, which covers what is posted. It took the rest on the word of whoever had sent it.

**Fix.** A sequencer also signs a hash of all the batch's bytes with the receipt key. A builder drops a batch that does not bear it out, and turns to another source.

**Test.** `a_batch_with_any_byte_changed_on_its_way_is_not_genuine` in `veil-builder`. The finder's script passed once with the fix. It needs minutes of luck to draw its place in the line, so CI does not have it.
`tests/repro/same_action.py` forges a batch with the operator's own receipt key, and now makes the second signature too.

**Cost.** One hash of each batch at each sender and receiver, and 64 bytes. The protocol between sequencers and builders has changed, and nothing stored has.
