# A new payee that had traded once could not withdraw

A model found this.

**Cause.** An invoice's allowance was two fees. A move and a trade used up both.

**Fix.** It is four fees, which pay for a trade and a withdrawal with a move before each. A payment therefore costs its payer five fees in place of three, of which the payee gets four.

**Test.** `a_payee_with_no_funds_is_paid_once_and_finds_that_from_its_phrase`.
