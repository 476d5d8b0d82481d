"""Runs an unchanged CCXT program, with `veilmarket` among CCXT's exchanges.

Usage: python -m veilmarket.run PROGRAM [ARGUMENT...]

PROGRAM is a Python file, a command that pip has installed beside this package, or a module.
"""

import os
import runpy
import sys
from importlib.metadata import entry_points
from importlib.util import find_spec

import ccxt
import ccxt.async_support
import ccxt.pro

from .ccxt import async_support, blocking, pro


def register() -> None:
    """Lets a program find each form of the exchange by its name, as it finds CCXT's own."""
    for theirs, ours in (ccxt, blocking), (ccxt.async_support, async_support), (ccxt.pro, pro):
        theirs.veilmarket = ours.veilmarket
        if "veilmarket" not in theirs.exchanges:
            theirs.exchanges.append("veilmarket")


def main() -> None:
    sys.argv.pop(0)
    if not sys.argv or sys.argv[0].startswith("-"):
        sys.exit(__doc__)
    program = sys.argv[0]
    register()
    if os.path.isfile(program):
        sys.path[0] = os.path.dirname(os.path.abspath(program))
        runpy.run_path(program, run_name="__main__")
    elif commands := entry_points(group="console_scripts", name=program):
        sys.exit(commands[program].load()())
    elif program.split(".")[0].isidentifier() and find_spec(program.split(".")[0]):
        runpy.run_module(program, run_name="__main__", alter_sys=True)
    else:
        sys.exit(f"{program} is no file, and is not installed for {sys.executable}")


if __name__ == "__main__":
    main()
