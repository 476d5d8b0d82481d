# A wait for pieces never ended

The test `batches_settle_once_through_reorgs_and_a_lower_post_limit` hung twice, and passed over 60 times when it was run again unchanged.

**Cause.** `LedgerClient::commit` took every refusal as final. A piece is refused as `AlreadyPosted` if one of another cut has covered it, and a reorg can then drop that one.
The pieces of later batches wait in the pool for ever. The builders' poster asks again after every block, and never had this fault.

The test only came to meet it when the fifth rules changed the size of its proofs, so that the last piece of the large cut fitted under the lowered limit.
With a new seed for the reorgs each time, 3 runs of 30 needed the first proof's last piece sent again.

**Fix.** After a reorg, `commit` sends its refused pieces again. Other refusals stay final, since a wallet may have acted on them.

**Test.** `a_piece_is_sent_again_once_a_reorg_has_dropped_the_one_that_covered_it`.

**Wrong guesses.** A deadlock of the verifier's threads on their verdicts, and one of rayon in a lazy table. Neither can happen.
