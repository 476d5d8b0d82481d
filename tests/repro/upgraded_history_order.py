"""A wallet that 0.3.0 wrote must list the same history as one restored from its phrase: deposits before what spends them."""

from fleet import *


def scenario():
    new = lib.VEIL
    use(new if CONTROL else OLD)
    with fleet() as c:
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        alice("withdraw", 60, "USDC")
        c.settle(alice)
        names = list(c.running)
        c.stop(*names)
        use(new)
        c.upgrade_folders()
        c.start(*names)
        c.start_rules()

        def listed(wallet, *flags):
            result = wallet("history", *flags)
            return [
                row["kind"] for row in result["history"] if row["place"] == "rollup"
            ], result.err

        own, restored = listed(alice)[0], listed(alice.restored("twin"))[0]
        say("converted:", own, "restored:", restored)
        say(
            "--since 2020-01-01:",
            listed(alice, "--since", "2020-01-01"),
            "--until 2020-01-01:",
            listed(alice, "--until", "2020-01-01"),
        )
        check(own == restored, f"the converted wallet lists {own}, and the restored one {restored}")
        return "both list the same rows"


main(scenario)
