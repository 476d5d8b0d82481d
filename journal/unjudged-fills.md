# Fills that the log may yet refuse

## The problem

The book took a confirmed taker's fills for certain. A model showed that a trader can have its own fills refused for free, with a note that is too full for a good price. That [hid the best bid](bugs/unfillable_taker_hides_best_price.md), [fired stops](bugs/unfillable_taker_fires_stop.md) and [read amounts](bugs/full_note_probes_size.md).
A full note is only one way. An exit, a timer set through a gateway, an expiry and a replacement can each refuse a fill too.

## What the book does

| Option | Verdict |
|---|---|
| Keep a maker listed until the log has used it up, and let a taker pass it only at the same price | Built. Prices, stops and the checks of quotes need no rule of their own, as they all read the listed orders |
| Keep an absence for such a maker | Dropped. An absence's waits are bounded by time, and a partly reserved maker has none |
| Let no taker pass it at all | Dropped by reading. A price with many small makers would then trade once in each round of the log |
| Match nothing before its verdict | Dropped. Every fill would take five trips and not three, and refused fills would still need this rule |

So a refused fill can cost a maker its turn at its price, and changes no price. The serial test therefore gives its makers different prices when it has unfillable takers.

The test found one fault in the first version. What was left of a replacement that had taken was not shown until its verdict, so its side dipped for a round.

## What the sequencers do

Waiting alone would let free refusals hold up a market, one round each, and their owner would still learn that it was matched. So a good price must never overflow a note.

| Option | Verdict |
|---|---|
| A room that follows from the ticket, which the leader checks and the book keeps to | Built. It is twice the total, and at least half of a slot. It needs no new format, and replicas replay old logs as before |
| The room as a field of the ticket | Dropped, as it needs a format level |
| Only decline notes that are over half full | Dropped. With 18 decimals, 9.23 coins of proceeds would still overflow |
| One cause for a killed and a refused order | Dropped. A maker on a full note, placed behind the target, gives the same answer |

## Cost

A taker waits for one more round of the log only if it would pass a price that a confirmed taker has just used up. A taker that meets the book at rest is matched in its own parcel, as before. An order that ends with no fill has its answer a round later.
