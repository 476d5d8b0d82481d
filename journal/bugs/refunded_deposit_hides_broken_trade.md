# A broken trade is not in the history if its deposit was refunded

A model found it, when `unlocking_swallows_notices.py` failed in its set-up.

**How it showed.** The provers died before a deposit was proven, its owner bought with it in the browser, and the chain froze. The deposit was refunded. The history then had neither the deposit nor the trade, and no notice spoke of a challenge. Release 0.7.0 did the same in two runs of four.

**Open.** The cause has not been traced, and no fix has been tried.

**Test.** None forces it yet. That script now settles its deposits first, as it is about something else. Without that line it meets this case about every other time.
