"""An offer is taken while its maker is away. Every folder of both sides must date it when it was taken."""

from datetime import datetime

from patient import *


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchanges", 0) as c:
        # The second maker cannot pay for a move, so its offer leaves no trace on the ledger.
        rich, poor, taker = c.funded(
            rich="20 ETH 1 FEE", poor="1 ETH 0.0005 FEE", taker="20 USDC 1 FEE"
        )
        for name, maker in ("moved", rich), ("unmoved", poor):
            # This opens a batch well before the offer.
            steadily(taker, "withdraw", 1, "USDC")
            time.sleep(3)
            file = c.scratch / name
            steadily(maker, "offer", "--give", 1, "ETH", "--get", 1, "USDC", "--out", file)
            time.sleep(3)
            before = time.time()
            steadily(taker, "accept", file)
            after = time.time()
            for folder in maker, taker, maker.restored(f"{name}-restored"):
                row = folder.history("trade")[-1]
                shown = datetime.fromisoformat(row["time"]).timestamp()
                check(
                    before - 1.2 <= shown <= after + 0.2,
                    f"an offer on a note that was {name} is not dated when it was taken",
                )
                check(not row["approximate_time"], "a row does not know its time")
        return "each row had the time of the taking"


main(scenario)
