"""Shared by the scripts that use the CCXT client. They need a Python that has CCXT, such as target/client-venv's."""

import asyncio

from lib import *

ROOT = HERE.parents[1]
CLIENT_PYTHON = ROOT / "target/client-venv/bin/python"
try:
    import ccxt
except ImportError:
    if CLIENT_PYTHON.exists() and Path(sys.executable) != CLIENT_PYTHON:
        os.execv(CLIENT_PYTHON, [CLIENT_PYTHON, *sys.argv])
    sys.exit("FAIL: (setup) run this with a Python that has CCXT")
sys.path.insert(0, str(ROOT / "clients/python/src"))

from veilmarket.ccxt import pro, veilmarket  # noqa: F401

CONTROL = "control" in sys.argv[1:]
MARKET = "ETH/USDC"
ENV["VEIL_TOKEN"] = "a-token-that-lasts-through-restarts"


def settings(daemon, **more):
    return {"urls": {"api": f"http://127.0.0.1:{daemon.port}"}, "token": daemon.token} | more


def bot(daemon, **more):
    return veilmarket(settings(daemon, **more))


def attempt(call, *args, **options):
    """The call's result, or CCXT's error."""
    try:
        return call(*args, **options)
    except ccxt.BaseError as error:
        return error


def failed(result):
    return isinstance(result, Exception)


def two_traders(c):
    """Two served wallets with plenty of everything."""
    funds = "1000 ETH 10 BTC 5000000 USDC 100 FEE"
    wallets = c.funded(alice=funds, bob=funds)
    daemons = [Daemon(wallet) for wallet in wallets]
    for daemon, wallet in zip(daemons, wallets, strict=True):
        daemon.wallet = wallet
    return daemons


async def collect(watch, heard):
    """A bot's usual loop, which calls again after a network error."""
    while True:
        try:
            update = await watch()
            heard.extend(update if isinstance(update, list) else [update])
        except ccxt.NetworkError:
            await asyncio.sleep(0.1)
