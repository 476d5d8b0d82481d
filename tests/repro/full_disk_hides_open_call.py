"""The owner buys 0.1 ETH, and quits Chromium before the answer. Its disk is full when it next starts. The page then shows no
sign of the saved call, even long after there is room again, and its form is free. So the owner enters the order again, and
buys twice. In the control the disk does not fill. It needs root, to mount a small disk."""

from types import SimpleNamespace

from browsing import App
from in_browser import *


@contextmanager
def small_disk(path):
    path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "tmpfs", path], check=True)
    try:
        yield path
    finally:
        subprocess.run(["umount", "-l", path], check=False)


def keep_full(disk, has_room):
    """A browser frees a little room as it starts."""
    with open(disk / "filler", "ab", 0) as filler:
        while not CONTROL and not has_room.is_set():
            try:
                filler.write(bytes(1 << 20))
            except OSError:
                time.sleep(0.001)
    (disk / "filler").unlink()


def scenario():
    with cluster("1s", *SMALL) as c, small_disk(c.scratch / "disk") as disk:
        maker, owner = c.funded(maker="5 ETH 1 FEE", owner="5000 USDC 1 FEE")
        c.accepting()
        maker("sell", 4, MARKET, "--price", 2000)
        app = App(owner)
        site = SimpleNamespace(url=app.url, trusted="")
        held = lambda: amounts(app.get("/balance")["balances"]).get("ETH")
        with Browser(site, disk / "profile") as browser:
            tab = browser.tab()
            # This only stands for a slow answer.
            tab(
                "void await page.route('**/orders', (it) => it.request().method() === 'POST' ? it.fetch() : it.continue())"
            )
            tab.order("buy", "0.1", 2000)
            until(held, "trade")
        has_room = threading.Event()
        threading.Thread(target=keep_full, args=(disk, has_room), daemon=True).start()
        time.sleep(2)
        with Browser(site, disk / "profile") as browser:
            tab = browser.tab()
            tab.shows("#freshness", "Live")
            is_told = lambda: "Buy 0.1" in tab.text("#outcomes")
            was_told = within(5, is_told)
            has_room.set()
            if not (was_told or within(20, is_told)):
                said = tab.text("#outcomes")
                tab.order("buy", "0.1", 2000)
                within(10, lambda: held() > Decimal("0.1"))
                check(
                    False,
                    f"20 s after the disk had room again, the page said {said!r} of the saved order, and its form "
                    f"took the order again: the owner has {held()} ETH, and not 0.1",
                )
        return "the page showed the saved call"


main(scenario)
