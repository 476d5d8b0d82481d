# Replaced receipt keys could take the whole bond

**Found by.** A model that did not write the code.

**How it showed.** A thief of four replaced keys took a quarter of the bond after each later replacement.

**Cause.** Each replacement refilled the liability that all replaced keys share, and every earlier key could draw on the refill.

**Fix.** Under the fourth rules, a replacement records what the earlier keys had left together. A challenge counts against every such record that includes its key. So the keys that are replaced by any moment take at most a quarter from then on.

**What failed.** Capping each earlier key's own remainder at the shared one. A thief who takes only half each time still gains from every refill.

**Tests.** `d10_keys_that_were_replaced_before_gain_nothing_from_later_replacements`, and `old_keys_drain.py`.

**Cost.** 40 bytes of state for each replacement. An older chain needs `veil operator upgrade`.
