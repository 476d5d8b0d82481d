"""All sequencers go back to a backup that lacks only a receipt that no batch has settled. Trades must be refused until they have their latest data, or until the operator gives the receipt up."""

from raw import *


def scenario():
    with fleet() as c:
        group, alice = c.named("sequencer"), Raw(c)
        until(lambda: c.status()["batches"]["final"], "a final batch")
        c.quiet()
        for name in group:
            c.back_up(name)
        c.trading()
        action = until(alice.withdraw, "a receipt")
        c.cut_power("prover-0", *group)
        for name in group:
            shutil.move(c.home(name) / "data", c.scratch / f"latest-{name}")
            (c.home(name) / "data").mkdir()

        def start_on(label):
            for name in group:
                c.restore(name, label)
            c.start(*group)

        def is_refusing():
            return "older than" in (c.status()["refusing"] or "")

        start_on("backup")
        c.start("prover-0")
        check(within(60, is_refusing), "sequencers that lack a receipt do not say so")
        check(alice.look_up() != "unspent", "they call a note unspent that a receipt has spent")
        c.cut_power("prover-0", *group)
        start_on("latest")
        until(lambda: alice.send(action, resend=True) == "receipt", "the receipt again")

        c.cut_power(*group)
        start_on("backup")
        c.start("prover-0")
        until(is_refusing, "refusal")
        check(c.rebuild("--yes", timeout=200).json.get("rebuilt"), "the rebuild failed")
        until(lambda: alice.withdraw(1), "a receipt after the rebuild")
        return "the backup was noticed, and the operator decided"


main(scenario)
