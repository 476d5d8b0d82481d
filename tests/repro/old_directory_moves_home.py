"""A market gets a new home after the cluster's directory was copied, and an exchange is added later. A home that is chosen from the copy must undo neither. In the control the copy is kept up to date."""

from fleet import *


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        exchanges, copy = {"exchange-0", *c.add(exchange=1)}, c.scratch / "copy"
        shutil.copytree(c.dir, copy)
        home = lambda: c.operator("market", "ETH/USDC")["home"]

        def survives(chosen, for_other_market):
            c.operator("market", "ETH/USDC", "--home", chosen)
            if CONTROL:
                shutil.copytree(c.dir, copy, dirs_exist_ok=True)
            line = ("market", "BTC/USDC", "--home", for_other_market, "--cluster", copy)
            result = veil("operator", *line, must=False)
            check(home() == chosen, f"the copy moved ETH/USDC from {chosen} to {home()}")
            return result

        (other,) = exchanges - {home()}
        check(not survives(other, "exchange-0").code, "a copy with every exchange chose no home")
        survives(*c.add(exchange=1), "exchange-1")
        return "the copy undid nothing"


main(scenario)
