# The feed as a record

## The problem

The feed had no past. Six kills of a daemon lost 5 of 1,142 fills, and a daemon that had not heard of a new receipt key dropped that
quote's fills for good. Fills had no number, time or fee, so a bot could find a gap only by comparing receipts with the history.

## The options

These were reasoned, and only the last was built.

| Option | Judgement |
|---|---|
| Number the rows of the wallet's history | One record, but a row exists only after a catch-up of tens of milliseconds, which needs the ledger. Rows also move when they settle |
| Have the exchange number each trader's fills | The same number on every device. But it forgets after 524,288 fills, or 100 s at peak, and several exchanges would each count |
| **An append-only log in the daemon, keyed by the spent note** | A fill is numbered in one write. History stays the record of funds, and takes each fill's order from here |

## Choices

- **A number is on disk before anyone hears it.** Otherwise a loss of power gives it to another fill, and `after=N` skips one. All news
  passes through one task, so a quote's end cannot overtake its fill while that waits for the disk.
- **Two ways in.** The board checks a fill of its own quote against the note that it holds. Every other fill is only a claim, until the wallet
  has found that trade among its own: other orders, other devices, fills missed while down, and receipts under an unknown key. So there is
  no separate code for each of those. The receipt alone is not enough, because it does not cover the ciphertext that gives the amounts.
- **Catching up asks for `Traded`**, the ended orders that have fills. Listing all ended orders is up to 512 pages for a maker.
- **Files of 4,096 fills**, in the format of the log of calls. A start reads them all to know which notes it has seen, so its time and memory
  grow with the record. An index would fix that, and nobody has needed one yet.
- **`after` beyond the last fill is an error.** The bot has another directory's numbers, and would silently skip fills.

## When the exchange has forgotten

At peak an exchange forgets an order in 100 s, so a daemon that is down for longer would lose its last fills. The log of calls therefore keeps
the notes of each signed quote, and a start claims the fills of each name's last two. That comes after the exchange has been asked, because two
orders on one note share their first link's nullifier, and only it knows for certain which filled.

Another device's fill that the exchange has forgotten is in the history, and not in this directory's record.

## Times

A fill took the time at which its event came, looked up in a copy made before the wallet's catch-up. A fill that the wallet found first, or whose event came
after the copy, counted as missed and got the time at which its batch opened. With two daemons on one phrase, that was one fill in five, up to 42 s early.
History gave every row that time. We had guessed that a batch is open for a block or two, but on a quiet chain it is about 12.

The exchange could stamp each fill, which would also date missed ones. That changes its replicated state and its messages, and helps no direct swap or
withdrawal, so it was not built. Instead:

- The daemon looks the event up when it records the fill. With no event, a fill is new if the stream has had no gap since the last full catch-up.
  Otherwise it is no older than the last answer before the gap. A new fill that overtakes its event during that catch-up is dated like a missed one.
- The wallet dates an action that turns up within 5 s of a look at the operator which lacked it. That one rule covers what it sends and what fills at once,
  and leaves out an action that is sent again after a crash. The daemon gives it the times of fills.

The price is that two devices may show different times for one row.

That left the fills that a dead daemon had missed, up to 34 s early, and those of a frozen one, up to 8 s late. The independent check failed on them. The exchange now does keep
each fill's time, to a second, and gives it on request. The daemon asks for it when it fetches missed fills, and for any event that comes while its own pulse is over 2 s old. Taking
the exchange's time for every fill would have been simpler, but the fill's message is a released format and a request for each would add a round trip.

A run with power cuts then found a daemon that thawed while the exchange was down, and gave its backlog the present time. Such a fill is now held until the exchange answers.
