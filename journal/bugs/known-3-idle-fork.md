# After an upgrade, the operator's key alone could fork an idle chain

**Found by.** A model, by reading.

**How it showed.** A batch could state a height from before the third rules, and so need no endorsement.

**Cause.** The need for an endorsement went by a height that the poster chooses.

**Fix.** Under the fourth rules every batch needs one. An idle chain also settles an empty batch after a change of rules or receipt key, which ends the old heights.

**Tests.** `p8_a_stolen_operator_key_gains_nothing_by_a_height_from_before_the_third_rules`, and `an_idle_chain_seals_one_batch_when_its_height_is_old_or_its_key_has_changed`.

**Cost.** One empty batch every 1,200 idle blocks.
