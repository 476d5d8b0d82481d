# A member that has missed candles calls its own up to date

A model found it on real processes, in release 0.7.0.

**How it showed.** A member returned while the other two were down. It gave 2,000 as a day's high, with `up_to_date`, and the high had been 3,000.

**Cause.** A comparison with nobody settled every doubt.

**Fix.** A member with fellows stays in doubt until it has compared with one, unless no other has led since it last led with all candles.

**What failed.** The first fix lacked that exception, and `candles_outlast_members.py` found that a lone survivor was then never up to date after a restart.

**Cost.** A member that was a standby when all stopped, and returns alone, is not up to date until another returns or the others are removed.

**What remains.** Two members that were away together still vouch for each other. Waiting for all would leave candles in doubt whenever one member is down.

**Test.** `lone_member_calls_gap_current.py`.
