# Changing a running chain

## The problem

Genesis fixed the fee, the tokens and every key. A stolen key meant a new chain, a retired machine's certificate worked
for ever, and fees piled up under a key that every sequencer holds.

## The governor

The ledger keeps a charter, which two of three cold keys can change. The first design made a change of governor wait for
the exit delay. With two of three, a single stolen key is replaced at once, and two stolen keys could undo any waiting
change, so there is no delay.

The operator's funds follow its key. The new key must sign its consent, or a governor could name a trader's account and
then move on with its funds.

A replaced receipt key stays liable for ever, or replacing it would be a way out of one's receipts. The first design ended
that after the exit delay and a day. Instead, its liability is capped at the bond of the day, so that its thief cannot
drain a top-up.

## Getting keys to nodes

| Option | Why it was or was not chosen |
|---|---|
| Copy files and restart each node | It is a manual step between two others, and a role with one node stops |
| Post keys on the ledger, encrypted to each node | Every node would need a further long-lived key, and the ciphertexts would be public for ever |
| **Send them over each node's own port, and let the charter switch them on** | Chosen |

A delivery needs the governor's signatures as well as the admin certificate. Otherwise that certificate, which could
only read statuses, could plant a data key that the other replicas lack, and stop them.

Key files only grow. A gateway that dropped an old unsealing key would refuse, finally, an action that another had
accepted. A sequencer needs old receipt keys to give a retry the same bytes.

## The authority

Every URL pins the authority's key. The first design had clients prefer the charter to their URL, but they reach the
charter through that URL. Instead, the old authorities sign the new one's certificate. New certificates then work under
old URLs and old nodes, so no order of steps can split the cluster, and the decree only has to switch the old ones off.
Provers take no calls, so the decree lists the certificates that they keep.

Two things were derived from keys that now change, and the tests under load found the second.

| What | Came from | Now comes from |
|---|---|---|
| An exchange's name | Its data key | The oldest key in that file |
| A trader's key on an exchange | The authority in the URL. After a change, a wallet saw none of its own orders | The first authority that the charter lists |

## A change of fee

A swap names only the first leg's fee, and the second pays the rest. After the fee falls, an action that was signed for the
old one would still execute, but make another note than its sender expects. So gateways refuse an action whose legs were
made for each other and add up to a higher fee of the chain's. A load at 100 trades a second runs through a rise and a
fall with every balance exact.

## The upgrade

An upgrade by notice, with a version chosen by height and four exit delays of warning, was designed for changes of the leg's
format. This one changes no format, and only adds to what owners can do, so it happens in one stop of the cluster. The
ledger buries the upgrade's block at once, so no reorg can bring back rules under which this release makes no block.
