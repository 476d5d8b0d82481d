# Accounts, phrases and other things that people type

Release 0.2.0 lost money and secrets to ordinary typing. `withdraw --to` paid an account with one wrong hex digit in 30
tries of 30, and about half of such accounts are no Ed25519 key at all. A phrase pasted over several lines left up to 23
words for the shell. At 12 words a line, one phrase in 16 restored another, empty wallet, because its first half is a
valid 12-word phrase.

## Accounts

| Option | Why not, or why |
|---|---|
| Keep hex, and check that it is a key | Catches half of the slips, or 15 in 16 with a subgroup check. The rest still lose the funds |
| Hex with a checksum in its capitals | Old scripts keep working only if lower case is still accepted, which is the fault itself |
| Bech32m | Detects any four wrong characters, ignores case, and has a well-kept library. **Chosen** |

Hex is refused, and the error does not print the converted account: a user would paste that back, typo and all. `veil
account HEX` converts as a separate, deliberate step. The subgroup check stays as well, for accounts that were converted.
`AccountId` is still the bare key in every format, and only `Address` has a text form, so no stored data changed.

The account does not name its chain. One phrase has the same account on every chain, so a payment on the wrong chain still
reaches its owner.

## The phrase prompt

A password prompt cannot be used, as it ends at the first line break and shows what is typed between two prompts. The
wallet turns the echo off itself, and has to decide when the phrase is over.

| Rule for the end | Fault |
|---|---|
| The words so far are a valid phrase | This is the one-in-16 fault |
| An empty line | A paste with Windows line ends or double spacing holds empty lines, and the rest goes to the shell |
| Nothing arrives for 300 ms | Right for a paste, but someone who types 12 words, Enter, and 12 more is cut off |
| 24 words and then quiet, or an empty line that arrives by itself | A 12-word phrase needs a second Enter. **Chosen**, as `new` makes only 24-word phrases |

Whatever is unread is flushed when the echo comes back. Ctrl-C is read as a line's end and not as a signal, so that this
also happens then.

Numbers beside the words were ignored, so two columns were read across. Now the nth number belongs to the nth word, which
covers numbers before, after and above the words. Numbers that repeat or leave gaps are an error, which also stops the second
half of a sheet from restoring a wallet of its own. Trying each layout of an unnumbered sheet until one passes the checksum was
rejected: one wrong order in 256 passes too.

Writing the test showed that the real output of `wallet new --json` had never been readable as a phrase, because its
`account` field counted as words. The old test had used a document with the phrase alone.

## Passphrases

New keys are stretched from the NFKC form. An old key was stretched from whatever was typed, and its file does not say what
that was, so opening tries NFKC, the typed form, NFC and NFD, without repeats. An ASCII passphrase has one form and costs
nothing more. A version byte for the new rule would save up to three hashes on a wrong passphrase, and was not worth a format.

## Hosts

`127.0.0.256` passed as a name, and `localhost` beside `127.0.0.1` got the same ports. Looking names up would settle which
spellings are one machine, but the folders are often made where those names resolve differently or not at all. So two
spellings that *may* be one machine get different spare ports, which costs nothing, and two that *certainly* are may not be
given the same port.
