# A flood of valid exits delayed another without bound

**Found by.** A model, by reading.

**How it showed.** In a test, a flood that refilled the pool after each block kept an owner's revocation out for as long as it ran.

**Cause.** A block takes 8,192 of each kind, and a full pool gave the freed places to whoever came first. Rule K4's way past a full pool could also overtake the whole queue, behind one call that fails.

**Fix.** Under the fourth rules nothing overtakes, and the pool's last places go by lot (rule K5). The leader draws it after the transactions arrive.
An owner's chance in each block is what a block takes, divided by what the flood sends. The ledger checks each signature that it is sent, so its cores bound that ratio, however long the flood lasts.

**Tests.** `k5_a_flood_of_valid_revocations_that_never_ends_does_not_keep_another_out` and `k4_a_remedy_that_finds_the_pool_full_passes_none_that_waits`. No flood of this size was run on real processes.

**Cost.** The pool of remedies can hold 128 MiB in place of 64. A full one is tried once more in each block.

**Rejected.** The bound is one of chance, and no certain one is to be had. Accounts, gas and revoked keys are free, so a flood can look exactly like many owners.
Turns by sender lose to fresh accounts, turns by age lose to a stock of old ones, and an auction loses to the faucet.

**Why no time can be certain.** Let a flood send more calls than the ledger can hold, each from a fresh account, and each just like the owner's. Some must be turned away, and no rule can tell which is the owner's.
A rule that is fixed can be made to pick hers every time, and one of chance picks it with some chance. A queue with no limit would give her a certain place, and give the flood all memory.

Ranking exits by their notes' positions was worked out too. It would be certain, as each note exits once. But the gas and the revocations that an exit needs name no note, and on a chain of 200 million notes the bound is over three days.
`k5_an_owner_gets_into_a_full_pool_whatever_the_lot` is expected to fail.

**The same mistake elsewhere.** A flood could keep out the faucet call that pays an exit's gas. The wallet then sent the exit from its first account, so a stranger could make it name its owner.
Ordinary calls now have the same lot, with up to 96 MiB more, and the wallet always uses its exit account. See `k5_a_flood_that_refills_the_pool_after_each_block_does_not_keep_an_owner_from_the_faucet`
and `a_flood_at_the_faucet_neither_keeps_an_exit_out_nor_makes_it_name_the_owner`.
