# The test of mandates waited for the wrong quote

**How it showed.** `a_machine_with_no_wallet_quotes_within_what_the_owner_signed_until_she_cancels` failed in one of five runs on a busy machine. The bot did not print its ask again after the exchange's restart.

**Cause.** The test restarted the exchange once either quote was reported as unanswered. The exchange's log shows that it was down for only 3.0 s.
That fits a line about the bid, which had been renewed a second earlier. The ask was then never unanswered for four seconds, so there was no change of it to print. The bot's lines were not kept.

**Fix.** The test waits for the ask's line.
