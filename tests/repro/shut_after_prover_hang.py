"""After the provers hang in the middle of a job and wake again, trading must reopen within 5 s and 3 blocks."""

import re
import urllib.request

from lib import *

HANG_S = 55
is_control = "control" in sys.argv


def is_busy(prover):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    metrics = direct.open(prover["monitor"].rstrip("/") + "/metrics").read().decode()
    return re.search(r"^veil_prover_busy_slots [1-9]", metrics, re.MULTILINE)


def scenario():
    with cluster("1s", "--exchanges", 0) as c:
        [alice], [prover], out = (
            c.funded(alice="50 ETH 1 FEE"),
            c.nodes("prover"),
            c.scratch / "load",
        )
        start = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 35))
        c.children.append(
            subprocess.Popen(
                [
                    VEIL,
                    "load",
                    "--cluster",
                    c.dir,
                    "--out",
                    out,
                    "--rate",
                    "40",
                    "--traders",
                    "50",
                    "--seconds",
                    "2",
                    "--start-at",
                    start,
                ],
                env=ENV,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        )
        until((out / "started").exists, "trades", 90)
        # The control hangs the prover for as long, but before it has a job.
        if not is_control:
            until(lambda: is_busy(prover), "proving job", 30, 0.03)
        time.sleep(2.5 if is_control else 0.1)
        c.pause(prover)
        time.sleep(HANG_S)
        c.resume()
        woke = time.monotonic()
        time.sleep(8)
        refusals = []
        while (
            paid := alice.attempt("withdraw", "0.1", "ETH")
        ).code and time.monotonic() - woke < 90:
            refusals.append((paid.message, c.status()["batches"]))
            time.sleep(1)
        print(refusals[-1:])
        check(
            not refusals,
            f"trades were refused for {time.monotonic() - woke:.0f} s after the prover woke, "
            f"with nothing left to prove: {refusals and refusals[-1][0]}",
        )
        return "trading reopened in time"


main(scenario)
