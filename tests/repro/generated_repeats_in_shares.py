"""Plays the cases of `repeats.py` with a `transfer` that draws on two accounts."""

from repeats import *

main(lambda: repeat(transfer_in_shares))
