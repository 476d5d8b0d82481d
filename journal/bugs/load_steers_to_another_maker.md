# A steered trade filled on other terms

Open. A model saw it in two runs on separate machines, in each of which an exchange was at times overloaded. A third had one such fill, when the sequencers' leader was killed.

**How it showed.** In the first run, `veil load` waited five minutes for a maker to hear of a taker's fill, and then counted a broken promise. The tool was changed to check the taker's amounts first. In the next run it found at once that those were not the planned trade's.
Three of that run's twelve loads met it. The one of those that finished had one such fill, and two wallets whose balances differed from its model.

**Likely cause.** The tool moves a quote to a trade's price, sends the taker's order, and moves the quote away. An order that waits in the book for credit stays there while quotes go on moving, so it can meet the next trade's quote.
That would be a right fill within the taker's limit, which the tool's model of balances does not have. This comes from reading the code, and no such fill has been traced.

**The fix to build.** The tool should enter such a fill in its model as both desks report it, as `--through book` does.
