"""Two of three sequencers are down, while the ledger goes on. A backup must still save its new final blocks. In the control only one is down."""

from fleet import *


def scenario():
    with fleet() as c:
        back_up = ("cluster", "backup", "--dir", c.dir, "--to", c.scratch / "backup")
        first = veil(*back_up)["final_height"]
        c.kill(*c.named("sequencer")[: 1 if CONTROL else 2])
        c.blocks(10)
        if CONTROL:
            c.accepting()
        later = veil(*back_up, must=False)
        check(
            later.json.get("final_height", 0) > first, f"no later block was saved: {later.message}"
        )
        return "the backup has the later blocks"


main(scenario)
