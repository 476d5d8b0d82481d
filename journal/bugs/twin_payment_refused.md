# A payment that the phrase had made was called refused

A model found it by reading, and another showed it with a relay.

**How it showed.** Two folders paid one invoice at once, and the loser's link broke after its refusal. It said that someone else had paid.

**Cause.** The error of the look-up for the phrase's own payment was dropped, which left the refusal standing.

**Fix.** The wallet refuses only if it has caught up since it learned that the invoice or offer is gone, and still finds no payment of its own. Any error on that way is `unknown`.
After a freeze the operator cannot be asked, so a folder whose history has a swap with the same terms says `unknown` too.

**Test.** `tests/repro/twin_payment_refused.py`.

**Cost.** A loser may catch up once more.
