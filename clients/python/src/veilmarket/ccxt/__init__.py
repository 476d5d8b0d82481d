"""A wallet as a CCXT exchange. As in CCXT, `async_support` and `pro` have the forms for asyncio."""

from .blocking import veilmarket

__all__ = ["veilmarket"]
