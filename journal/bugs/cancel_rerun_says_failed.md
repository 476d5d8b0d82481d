# The rerun of a cancel can say `failed` though the order is off the book

A model saw it four times over links that it cut and delayed. It has no script.

**Cause.** A cancel's first step goes to the exchange without waiting for a disk, and so saves no intent. A rerun that then cannot reach a node knows of no earlier run.

**Open.** No fix was tried.
