# `quote` left a bot wrong about its prices

A model found both faults on real processes.

**A line that could not be read left the old price on the book.** A bot that moved its ask from 2,010 to 2,500, and wrote the price as a JSON number, went on selling at 2,010.
The whole line was parsed before its order was looked up. Now the order is read first, and any fault in the rest takes that quote off the book.
A line that names no order still changes nothing. Taking every quote off for it was weighed and dropped, as one stray line of a log would empty the book.

**It printed nothing while the exchange was silent.** Its last line showed the quote as standing, long after that had lapsed. Only an exchange's message made news.
Now each renewal also reports the quotes that have had no answer for as long as a setting lasts. A quote that has never had one is not reported, as its fills are not known.

**Test.** The first test of `crates/cli/tests/cluster/mandates.rs`.
