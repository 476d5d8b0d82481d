"""A sequencer whose builder cannot settle must not pass for ready, and one that has not heard from the ledger must not count its batches."""

from raw import *


def scenario():
    with fleet() as c:
        owner, group = Raw(c), c.named("sequencer")
        key = c.home("sequencer-2") / "keys" / "operator.key"
        old = key.read_text()
        c.operator("rotate-key", "operator")
        c.stop("sequencer-2"), key.write_text(old), c.start("sequencer-2")
        said = lambda: c.http("sequencer-2", "/ready")
        check(
            within(45, lambda: "operator's key" in said()[1]),
            f"its builder lacks the operator's new key, but /ready gives {said()}",
        )
        shown = lambda: c.nodes("sequencer")[2]["waiting_for"] or "nothing"
        check(
            within(15, lambda: "operator's key" in shown()),
            f"the status says that it waits for {shown()}",
        )

        c.stop("ledger-0", *group), c.start(*group), c.ready(*group)

        def status():
            try:
                return owner.gateway.call("Status")
            except client.grpc.RpcError:
                return None

        counts = {number: value for number, value in until(status, "status").items() if number < 8}
        check(4 in counts and not {5, 6, 7} & set(counts), f"with no ledger it gives {counts}")
        return "the builder's need is shown, and unknown counts are left out"


main(scenario)
