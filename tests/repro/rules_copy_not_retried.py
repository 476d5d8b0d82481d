"""A sequencer cannot write its copy of the markets' rules when a market is halted. It must say so, and write the copy once it can."""

from lib import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        # A folder in the draft's place makes each write fail.
        drafts = {genesis.with_name("logged-rules.tmp") for genesis in c.scratch.rglob("genesis*")}
        for draft in drafts:
            draft.mkdir()
        c.operator("market", "ETH/USDC", "--halt")
        warning = "cannot keep a copy of the markets' rules"
        until(
            lambda: any(warning in log.read_text() for log in c.scratch.rglob("*.log")), "warning"
        )
        for draft in drafts:
            draft.rmdir()
        until(lambda: any(c.scratch.rglob("logged-rules")), "copy of the rules")
        return "the copy was written at a later try"


main(scenario)
