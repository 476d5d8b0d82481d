"""Plays the cases of `repeats.py` with `fund`."""

from repeats import *

main(lambda: repeat(fund))
