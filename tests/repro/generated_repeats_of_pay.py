"""Plays the cases of `repeats.py` with `pay`."""

from repeats import *

main(lambda: repeat(pay))
