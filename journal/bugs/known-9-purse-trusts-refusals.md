# `Purse` takes a gateway's refusal on trust

A model found it by reading.

**Cause.** Refusals are not signed. The commands spend the note before they report one, and the library does not.

**Open.** No fix was tried.

**Test.** `funds_are_not_free_again_on_a_gateways_word_that_their_payment_was_refused` is expected to fail.
