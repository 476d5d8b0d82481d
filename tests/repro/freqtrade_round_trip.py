"""An unchanged freqtrade follows docs/freqtrade.md: it trades, paper-trades, downloads candles and backtests.

Its stop must be on the exchange while it holds its coins, and what it records must be what the wallet has traded."""

import sqlite3

from lib import *

ROOT = HERE.parents[1]
PYTHON = ROOT / "target/freqtrade-venv/bin/python"


def scenario():
    with cluster("2s", "--sequencers", 1, "--maker") as c:
        (alice,) = c.funded(alice="1000 USDC 1 FEE")
        daemon, folder = Daemon(alice, "--trade-only"), c.scratch / "bot"
        shutil.copytree(ROOT / "examples/freqtrade", folder)
        config = folder / "config.json"
        config.write_text(config.read_text().replace("7878", str(daemon.port)))

        def freqtrade(name, line, **settings):
            env = {"PYTHONPATH": str(ROOT / "clients/python/src")} | settings
            child = subprocess.Popen(
                [PYTHON, "-m", "veilmarket.run", "freqtrade", *line.split(), "--userdir", "."],
                cwd=folder,
                env=ENV | env | {"FREQTRADE__EXCHANGE__SECRET": daemon.token},
                stdout=open(folder / f"{name}.log", "w"),
                stderr=subprocess.STDOUT,
            )
            c.children.append(child)
            return child

        def closed_trades(database):
            query = "select open_rate, close_rate, amount from trades where not is_open order by id"
            with suppress(sqlite3.OperationalError):
                return sqlite3.connect(folder / database).execute(query).fetchall()

        candles = lambda: daemon.get("/candles?market=ETH/USDC")["candles"]
        until(lambda: len(candles()) > 1, "closed candle", 120, 1)
        bots = [
            freqtrade("paper", "trade --strategy RoundTrip"),
            freqtrade("live", "trade --strategy RoundTrip", FREQTRADE__DRY_RUN="false"),
        ]
        stop = until(
            lambda: [it for it in daemon.get("/orders")["orders"] if it["stop"]], "stop", 120
        )
        live = until(lambda: closed_trades("tradesv3.sqlite"), "live round trip", 120, 1)
        paper = until(lambda: closed_trades("tradesv3.dryrun.sqlite"), "paper round trip", 120, 1)
        for bot in bots:
            bot.terminate()
            bot.wait(60)

        bought, sold = daemon.get("/fills")["fills"][:2]
        traded = [float(it) for it in (bought["price"], sold["price"], sold["base"]["amount"])]
        for name, trades in ("live", live), ("paper", paper):
            is_same = all(
                abs(it / true - 1) < 1e-4 for it, true in zip(trades[0], traded, strict=True)
            )
            check(is_same, f"the {name} trade is {trades[0]}, and the wallet's is {traded}")
        status = daemon.get(f"/orders/{stop[0]['id']}")["status"]
        check(status == "cancelled", f"after the sale its stop is {status}")

        until(lambda: len(candles()) > 3, "three closed candles", 180, 1)
        freqtrade("download", "download-data --timeframes 1m --days 2").wait(120)
        freqtrade("backtest", "backtesting --strategy RoundTrip").wait(120)
        logs = {it.stem: it.read_text() for it in folder.glob("*.log")}
        trades = re.search(r"RoundTrip +│ +(\d+)", logs["backtest"])
        check(trades and int(trades[1]), f"the backtest made no trade: {logs['backtest'][-300:]}")
        for name, log in logs.items():
            # That one comes only from freqtrade's own database, if the signal has cut a commit short.
            errors = re.findall(r" - ERROR - (?!Error during cleanup).*", log)
            check(not errors, f"the log of the {name} run has{errors and errors[0]}")
            check(daemon.token not in log, f"the log of the {name} run has the token")
        return "freqtrade traded, paper-traded and backtested"


main(scenario)
