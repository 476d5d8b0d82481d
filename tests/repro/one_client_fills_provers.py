"""One client sends far more trades than the provers can prove. It must get most of their time, and leave room for another's withdrawals.

The two clients get addresses of their own by their groups, as a node's own address has no quota. Needs root, nft and four idle cores.
"""

from lib import *
from rig import isolate

isolate()
FLOODER, OTHER = 4002, 4003
ADDRESSES = f"""table ip clients {{
chain out {{
type nat hook postrouting priority 100;
meta skgid {FLOODER} snat to 127.0.0.2
meta skgid {OTHER} snat to 127.0.0.3
}}
}}
"""


def scenario():
    subprocess.run(["nft", "-f", "-"], input=ADDRESSES, text=True, check=True)
    with scratch_folder() as scratch:
        flags = ("--block-time", "2s", "--proof-cost", "25s", "--provers", 1, "--gateways", 1)
        c = Cluster(Path(scratch), (*flags, "--prover-slots", 2))
        try:
            c.up()
            (other,) = c.funded(other="1000 USDC 10 FEE")
            out = Path(scratch) / "load"
            sizes = ["--rate", "400", "--traders", "400", "--seconds", "40", "--seed", "1"]
            load = subprocess.Popen(
                [VEIL, "load", "--cluster", c.dir, "--out", out, *sizes],
                env=ENV,
                group=FLOODER,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            c.children.append(load)
            until((out / "started").exists, "start of the load", 120)
            os.setgid(OTHER)
            with meanwhile(lambda: other.attempt("withdraw", 1, "USDC").code, 0.5) as codes:
                time.sleep(40)
            load.wait(200)
        finally:
            os.setgid(0)
            for child in c.children:
                child.kill()
            c.down()
        summary = json.loads((out / "summary.json").read_text())
    if not summary["refused"] or len(codes) < 10:
        raise Broken(f"{summary['refused']} trades were refused, beside {len(codes)} withdrawals")
    check(not any(codes), f"{sum(map(bool, codes))} of {len(codes)} withdrawals were refused")
    check(not summary["late"], f"{summary['late']} receipts were late")
    return (
        f"all {len(codes)} withdrawals passed beside {summary['receipted']} of the flood's trades"
    )


main(scenario)
