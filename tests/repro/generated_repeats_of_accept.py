"""Plays the cases of `repeats.py` with `accept`."""

from repeats import *

main(lambda: repeat(accept))
