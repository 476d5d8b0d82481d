# Wallets took receipts that the bond does not cover

**Found by.** A model, by reading.

**How it showed.** A key that was spent and then replaced was believed for 50 more blocks, and for ever at an old height on an idle chain.

**Cause.** The charter recorded only whether the key in force was spent, and belief went by the height that the receipt states.

**Fix.** Under the fourth rules the charter lists every spent key. Sequencers sign with none, and wallets take no unsettled receipt from one, nor a replaced key's past its deadline.

**Tests.** `d9_a_stolen_receipt_key_takes_a_quarter_of_the_bond_and_is_then_no_longer_believed`, `d9_a_replaced_key_that_states_an_old_height_on_an_idle_chain_is_not_believed` and `a_spent_key_signs_no_receipt_even_once_it_is_replaced`.

**Cost.** Trades are refused for two blocks after a spent key is replaced.
