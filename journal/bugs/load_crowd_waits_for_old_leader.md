# The load's idle clients did not finish connecting

Open. A model saw it once on separate machines, at ea945730. Four loads had placed a million orders on one exchange, and then dialled its leader with 16,000 clients.

The leader logged that callers reached the other members and not itself, and gave up the lead. Each load then stayed at 91 to 93% of its clients for over three minutes, until the run was ended.
The clients dial the member that led when they began, so the last ones probably waited for a standby. Why the leader seemed out of reach has not been traced.
