"""Buys on every candle, and sells ten seconds later. It shows that a setup works, and loses the spread."""

from freqtrade.strategy import IStrategy


class RoundTrip(IStrategy):
    timeframe = "1m"
    stoploss = -0.05

    def populate_indicators(self, dataframe, metadata):
        return dataframe

    def populate_entry_trend(self, dataframe, metadata):
        return dataframe.assign(enter_long=1)

    def populate_exit_trend(self, dataframe, metadata):
        return dataframe.assign(exit_long=0)

    def custom_exit(self, pair, trade, current_time, **kwargs):
        return (current_time - trade.open_date_utc).total_seconds() > 10
