# Three leaders that are unfit and stay

A model that did not write the code reported these. None has a test or a fix yet.

- **A sequencer whose `data_dir` hangs, apart from its log,** refuses trades as overloaded once its unstored batches fill their memory. This was found by reading. The next step is for the trial look-up
  to wait for the keeper too. That needs care, as the keeper gives way to receipts on a busy machine.
- **A leader that loses 45% of its packets to the gateways** gave a twentieth of its receipts for a minute. That was seen once, and who led was not watched. A member counts only whether a gateway's stream is open.
- **A poster with no disk room** ranks equal with a builder that has room for under a million trades, so it stays and trades are refused. This was found by reading. The ranking should also compare whether there is any room.
