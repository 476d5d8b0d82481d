"""Sequencers on an old backup know that they are behind: they must not call a settled action refused, or a kept receipt broken."""

from raw import *


def scenario():
    with fleet(builder=1, block_time="700ms") as c:
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        raw = Raw(c)
        c.quiet(alice)
        sequencers = c.named("sequencer")
        for name in sequencers:
            c.back_up(name)
        c.trading()

        action = raw.withdrawal()
        if raw.send(action) != "receipt":
            raise Broken("the first withdrawal got no receipt")
        until(lambda: raw.final_actions() == 1, "settlement", 90)
        alice("withdraw", 10, "USDC")
        c.stop(*sequencers)
        for name in sequencers:
            os.rename(c.home(name) / "data", c.scratch / f"latest-{name}")
            shutil.copytree(
                c.scratch / f"{'latest' if CONTROL else 'backup'}-{name}", c.home(name) / "data"
            )
        c.start(*sequencers)
        until(
            lambda: (status := c.status())["accepting"] or "older than" in status["refusing"],
            "verdict",
        )
        time.sleep(1)

        say("status:", c.status()["refusing"] or "Taking trades")
        resent, found, balance = raw.send(action, resend=True), raw.look_up(), alice("balance")
        held, row = amounts(balance["balances"])["USDC"], rows(alice)[0][2]
        say(f"resend of the settled action: {resent}; Lookup of its note: {found}")
        say(
            f"Alice has {held} USDC with up_to_date={balance['up_to_date']}, and her withdrawal is {row}"
        )

        c.stop(*sequencers)  # docs/recovery.md: "Stop that group, and start it on its latest data."
        for name in sequencers:
            c.restore(name, "latest")
        c.start(*sequencers)
        c.trading()
        c.quiet(alice)
        say("on the latest data:", rows(alice), show(alice.held()))
        check(
            resent in ("receipt", "unknown"),
            f"a resend of an action that is final on the ledger was refused ({resent})",
        )
        check(found != "unspent", "Lookup called its nullifier unspent")
        check(
            row != "broken" and (held == 90 or not balance["up_to_date"]),
            f"the wallet showed {held} USDC as up to date and a withdrawal as {row}, which then settled as {rows(alice)[-1][2]}",
        )
        return "nothing false was said"


main(scenario)
