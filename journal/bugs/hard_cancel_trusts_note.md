# A hard cancel of another device's order spends the note that its exchange names

A model found it by reading. It has no script.

**Cause.** Only the directory that signed an order knows its notes. A dishonest exchange can name another note, or none, and fill the order afterwards.

**Open.** No fix was built. The order's next link would prove its note, but the exchange gives none once the order is cancelled, so a rerun would have to spend every note that may back an order, and end the others.
`cancel --all --hard` and `revoke --all` do just that, and need no trust.
