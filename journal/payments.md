# Private payments

**The problem.** A model that tried the product as a trader could not pay a friend. An offer for nothing was refused. Offering 25 USDC for 0.0001 FEE worked only if the friend already had FEE, which took a public deposit and 55 s, and the history then showed FEE bought at 250,000.

## Options

| Option | Why not, or why |
|---|---|
| One public address, with trial decryption | It adds about 30% to the posted bytes, and every wallet must read every leg |
| An address from which a payer derives the empty note of payment `i` | A second device of the payer sees `i` spent and pays again. A lying gateway can push `i` past the payee's gap. Whoever has the address can read amounts, and it needs a new rule of the circuit |
| **An invoice: the empty half of a split, signed by the payee** | The circuit already accepts it. The nullifier makes it payable once, and only the payee can sign for it |

The price is one invoice for each payment. Paying is the same code as accepting an offer, so it has the same outcomes, reruns and proofs of a refusal.

## How many keys to watch

The design had a gap of 1,000 keys. But every wallet must watch them, since no folder can know whether another has issued an invoice. A guided catch-up asks about 32 nullifiers in a request, and each unspent one
needs a path of about 1 KB. By calculation, 1,000 keys cost every wallet 64 requests and 1 MB each time, and a daemon on a busy chain catches up with each block. In the search of the ledger alone, they would give a false match in a fifth of all full windows.

So a phrase starts with 64 keys, which cost four requests and 64 KB, and gains one with each payment. The keys are the first unspent ones, and not a gap after the highest that is paid. A gap would leave skipped keys to be watched for ever.

## What else changed

- A folder whose account had never been used started at the present, because every note descended from a deposit. That is no longer so, and every new folder starts at the first batch. A birthday in the folder was weighed and dropped: it would rest on the machine's clock, and a wrong one would hide funds.
- The allowance is always added. Asking for it only when the payee lacks FEE would show the payer that fact.
- A payer refuses an allowance of over four times the usual one. It could otherwise hide 33 FEE in a field that few would read.
- The file has a checksum, which offers lack. Only the operator could find damage in a sealed leg, and proving its refusal costs a move.
- The design merged each payment into an ordinary note. That is not needed, as a payment's note is one.
- `recover_all` does not watch invoices. It serves load runs of many thousands of phrases, and would derive 64 keys for each.

## Keys that two invoices share

At first, folders picked keys at random, and an expired invoice's key was used again. [That leaked, and made invoices that could not be paid](bugs/invoice_keys_shared.md).
A restore can look up only a finite set of keys, and only a spend on the ledger changes that set. So with enough unpaid invoices a wallet must reuse a key, pay to spend one, or refuse. It now pays, and refuses if it cannot.

| Option | Why not, or why |
|---|---|
| Give each folder a random series of keys | A restore could not find that series from the phrase |
| Give each folder a part of the 64 keys | Folders cannot count each other, so two could still draw the same part, and each would have fewer keys |
| Record each key in a ledger account, as a request's register does | It would outlast a rebuild. But a replica would see who issues an invoice and when, and an invoice's holder could match that |
| **Bar an id for each key in the order table** | The table already takes that from any key, within its bounds. The operator knows a phrase's invoice keys anyway |
| Spend each key as soon as its invoice expires | Most payees never run low, and would pay for nothing |
| **Spend expired keys when unused ones run low** | Only a payee with dozens of unpaid invoices pays |
