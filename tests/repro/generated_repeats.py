"""Plays the cases of `repeats.py` with a `transfer` from one account."""

from repeats import *

main(lambda: repeat(transfer))
