"""The authority is replaced nine times, the sequencer moves to another machine, and the authority is replaced fifteen times more. Each run must
succeed, and the cluster must trade and be backed up. In the control the sequencer moves before the first run."""

from ops_site import *


def move_sequencer(c):
    c.ready(*c.add(sequencer=1))
    until(lambda: all(node["voters"] == 2 for node in c.nodes("sequencer")), "second voter")
    veil("cluster", "remove", "--dir", c.dir, "sequencer-0")
    c.kill("sequencer-0")


def scenario():
    with fleet(sequencer=1, block_time="500ms") as c:
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        for count in range(24):
            if count == (0 if CONTROL else 9):
                move_sequencer(c)
            run = c.operator("rotate-key", "authority", must=False)
            if run.code:
                break
        say(f"run {count + 1}:", run.code, run.message)
        if run.code:
            say("its rerun:", c.operator("rotate-key", "authority", must=False).message)
        c.stop("gateway-0"), c.start("gateway-0")
        is_trading = within(30, lambda: c.status().get("accepting"))
        paid, backup = alice.attempt("withdraw", 1, "USDC"), back_up(c, must=False)
        check(
            not run.code and is_trading and not paid.code and not backup.code,
            f"rotation {count + 1} exited {run.code}; after a restart of the gateway, trades are "
            f"{'taken' if is_trading else 'refused'}, a withdrawal is {paid.json.get('outcome')}, "
            f"and a backup exits {backup.code}",
        )
        return "every rotation worked, and the cluster trades"


main(scenario)
