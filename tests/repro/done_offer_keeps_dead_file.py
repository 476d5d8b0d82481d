"""A rebuild gives up an offer's move, and a second folder makes the offer again under its request id. If a rerun in
the first folder is `done`, its file must hold an offer that can be taken. In the control that file was deleted."""

from fleet import *


def offer(wallet):
    terms = "--give", 1, "ETH", "--get", 16, "USDC", "--request-id", "sale"
    return wallet.attempt("offer", *terms, "--out", wallet.dir.with_suffix(".json"))


def scenario():
    with fleet(block_time="2s", sequencer=1) as c:
        laptop, taker = c.funded(laptop="9 ETH 5 FEE", taker="900 USDC 5 FEE")
        phone, file = laptop.restored("phone"), laptop.dir.with_suffix(".json")
        c.quiet(laptop)
        move = offer(laptop)["moves"][-1]
        c.lose_sequencer()
        c.require_broken(move)
        if (made := offer(phone)).code:
            raise Broken(f"the second folder made no offer: {made.message}")
        if CONTROL:
            file.unlink()

        if not offer(laptop).code:
            taken = taker.attempt("accept", file)
            check(
                not taken.code,
                f"`offer` is done, and its file is refused as {taken.json.get('error', {}).get('code')}",
            )
        return "the file of an offer that was done could be taken"


main(scenario)
