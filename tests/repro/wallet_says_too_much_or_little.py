"""`new` that cannot print must print the phrase when it is rerun. `deposit --wait` must not say `usable` with no operator."""

from books import *


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        wallet = Wallet(c, "wallet")
        with open("/dev/full", "w") as full:
            finish(wallet.spawn("new", stdout=full))
        again = wallet.attempt("new")
        if check("phrase" in again.json, f"no run of `new` gave the phrase: {again.message}"):
            check(again["account"] == wallet("balance")["account"], "it is another wallet's phrase")
            check(wallet.attempt("new").code == 1, "`new` gives the phrase away ever after")
        wallet("faucet", 5, "ETH")
        c.kill(*c.nodes("sequencer"))
        deposited = bare(wallet, "deposit", 5, "ETH", "--wait", ledger=c.nodes("ledger"))
        check(not deposited["usable"], "a deposit is `usable` though no operator runs")
        return "both said what is so"


main(scenario)
