# A pasted mail overflowed the wallet's stack

A model found it.

**How it showed.** Pasting mails inside mails, 3,000 deep, into the Pay dialog stopped the browser's wallet. `veil wallet pay` aborted at a greater depth.

**Cause.** The parser built the whole tree before the limit of eight was applied, and both dropping and copying that tree recurse.

**Fix.** The types that make the parser nest, `message/*` and `multipart/digest`, are renamed before it sees them. An inner mail is then an attachment, which the wallet reads by itself, up to its limit.

**What failed.** The first form of this fix left two kinds of inner mail undecoded: one with an encoding and no type, and one in a digest with another charset. `pay` then missed a correction in such a mail. A model that tested the fix found that, and `an_inner_mail_is_decoded_by_its_own_head` covers both.

**Not chosen.** Counting `message/rfc822` misses digests and encoded inner mails. Taking the tree apart in a loop misses the parser's own copy of an encoded one. Version 1 of the parser has limits, but needs Rust 1.98.

**Tests.** `mails_inside_mails_are_read_to_a_limit_and_no_depth_overflows_the_stack` and `nested_mail_stops_wallet.py`.

**Cost.** Each mail is copied once. A document in a mail is refused if it names a market whose base is called MESSAGE, or whose quote is called DIGEST.
