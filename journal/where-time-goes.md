# Where the time goes at full size

## The question for separate machines

One machine of 32 cores carries about 9,000 trades a second, as the traders' wallets use half of it. So it cannot show which process limits
30,000 a second, or what the slowest 1% wait for at that rate. That takes about 27 machines of 8 cores: one for each node that can be a limit, and twelve for the traders.
