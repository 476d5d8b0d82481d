"""What this package takes from tests/repro, which has no types and must be on PYTHONPATH."""

from exports import chain_of  # type: ignore[import-not-found]
from rig import (  # type: ignore[import-not-found]
    ENV,
    VEIL,
    Broken,
    Feed,
    Result,
    Rig,
    isolate,
    say,
    until,
    veil,
    within,
)

__all__ = [
    "ENV",
    "VEIL",
    "Broken",
    "Feed",
    "Result",
    "Rig",
    "chain_of",
    "isolate",
    "say",
    "until",
    "veil",
    "within",
]
