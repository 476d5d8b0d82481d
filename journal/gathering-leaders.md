# Gathering the leaders in one site

## Problem

A fill goes from the exchange's leader to the sequencers' leader, to a second sequencer, and back. With a member of each in three sites, two elections that know nothing of each other leave the leaders apart two times in three.
A fill then takes two round trips between sites, where one would do. That is arithmetic; I did not measure fills across sites.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Name each node's site in the hosts file | One more thing to get wrong, and clusters that exist have no such names |
| Move the sequencers' lead to the exchange's | Several exchanges would pull it different ways, and each move ends every exchange's term |
| The sequencers' leader times each claim, and grants the nearest | It needs a reply to each pulse, and a leader's stream is the one that queues under load |
| **Members time the sequencers' leader, and the far ones withdraw** | Members already compare themselves each second, and can give way |

## The rule

Each member times an empty call five times a second, on a connection of its own. It withdraws its claim while another member that does not lead yet is much nearer: its own best of 25 samples must exceed twice the other's median by 6 ms.
That margin was a millisecond, until a leader that took 175,000 changes a second gave way to an idle member at the same distance of 2 ms. The wider margin has not been tried under that load.
Comparing the best with the median keeps a busy leader in its place. The nearest never withdraws, and the others claim again once it leads, so the exchange is without a standby for about a second.

`tests/repro/leaders_gather.py` delays the links by 40 ms each way, and checks that the lead moves.

## What is left

If the sequencers' leader is in a site with no member of the exchange, nothing moves it.
