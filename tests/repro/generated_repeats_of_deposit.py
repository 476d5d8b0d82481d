"""Plays the cases of `repeats.py` with `deposit`."""

from repeats import *

main(lambda: repeat(deposit))
