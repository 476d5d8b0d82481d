"""R3, R4, M3: the sequencers are down for over ten minutes, and the rollup freezes meanwhile. Once they are back, they wait for ever for
a fence that a frozen ledger cannot take: no resend or look-up is answered, and the status says that they are settling a batch.

The ledger's clock runs fast during the outage, unless the argument is `real`. With `control` the outage ends just after the freeze.
"""

import glob

from raw import *


def scenario():
    with fleet("--exit-delay", 60) as c:
        raw, sequencers = Raw(c), c.named("sequencer")
        action = until(raw.withdraw, "receipt")
        until(lambda: raw.final_actions() == 1, "final withdrawal", 120)
        c.kill(*sequencers)
        start = c.ledger("status")["height"]
        wallet = c.wallet("alice")
        wallet("faucet", 1, "ETH")
        wallet("deposit", 1, "ETH")
        if is_fast := "real" not in sys.argv:
            c.stop("ledger-0")
            library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
            ENV.update(
                fast := {"LD_PRELOAD": library, "FAKETIME": "+0 x30", "FAKETIME_DISABLE_SHM": "1"}
            )
            c.start("ledger-0")
            [ENV.pop(name) for name in fast]
        goal = 0 if CONTROL else start + 610
        status = lambda: veil("ledger", "status", "--cluster", c.dir, must=False).json
        until(lambda: (it := status()).get("frozen") and it["height"] > goal, "outage", 900, 0.3)
        if is_fast:
            c.stop("ledger-0")
            c.start("ledger-0")
        c.ready("ledger-0")
        say("the sequencers return", c.ledger("status")["height"] - start, "blocks later")
        c.start(*sequencers)
        answered = within(45, lambda: raw.send(action, resend=True) == "receipt", 1)
        said = veil("cluster", "status", "--dir", c.dir, must=False).out
        say({key: it for key, it in json.loads(said).items() if key != "nodes"})
        check(answered, "a resend of a final withdrawal stays unknown")
        check(raw.send(raw.withdrawal(1), True) != "unknown", "so does a new one")
        check(raw.look_up(0) == "spent", "a look-up gets no answer")
        check("may have lost batches" not in said, "the status says that a fence is being settled")
        return "the sequencers of a frozen rollup answer"


main(scenario)
