# An exit did not revoke the successors of some moves

A model found both by reading the code.

| Move | Cause | Fix |
|---|---|---|
| One that the desk signed for an order, and that was never made | The desk kept nothing of it | Each note lists the legs of its unmade moves. An exit revokes their successors, and closes the lines that could begin on those |
| One that the wallet signed on a note of a line | It recorded the line's key, though the successor follows from the name that the leg posts | It records the posted name |

**How it would show.** A dishonest operator makes the move just ahead of the exit. The funds are then under a key that nobody has revoked, and the exit needs another round.

**Tests.** `an_exit_revokes_the_successor_of_a_move_off_a_line_whoever_signed_it`, and `an_exit_covers_the_successors_of_a_move_that_was_never_made`.

**What is left.** The list is saved with the desk's next record, which an order does not wait for. So a crash in between loses it. A note lists its latest sixteen moves. Such a move expires in two minutes.

**Weighed and dropped.** A sync before each move would put the disk on the path of every new order. Salts on a ladder would give all of a note's moves one successor, even from the phrase alone, but they take the bytes that mark a note for an order.
