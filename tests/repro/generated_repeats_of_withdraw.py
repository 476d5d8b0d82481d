"""Plays the cases of `repeats.py` with `withdraw`."""

from repeats import *

main(lambda: repeat(withdraw))
