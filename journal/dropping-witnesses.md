# When a witness may be dropped

## The problem

A server works only with its confirmed witnesses, and adds one only once another has saved that on disk ([bug-L1-old-disk.md](bug-L1-old-disk.md)).
It dropped a silent witness whenever one other was up. Two faults on real processes showed that this is not enough to get the dropped one back:

1. Two of five servers are cut off together. Each hears the other, and so drops the three outside. One of the two dies, and the network heals. The
   survivor's only witness is dead, so it never works with anybody again. Up to 43% of writes failed for good, although nothing had restarted.
2. One of three disks hangs, and another server restarts. The third drops it meanwhile, since the hung one still sends heartbeats. But that one cannot
   save the return. Two thirds of writes failed until the disk came back.

To drop a witness is always safe, and so is to keep it. The choice decides only who waits, so both fixes leave the argument for safety as it was.

## The split

| Drop only while | Verdict, by reasoning |
|---|---|
| This server and its running witnesses are a majority of its own set | Too weak. A server with one group has two witnesses, and with one of them it is two of three, on the smaller side of any cluster. |
| A majority of the whole cluster is up | Too strong. Of four servers, two that died a week apart would hold up every restart, which they did not before. |
| The servers that are up outnumber those that fell silent with this witness, or since | Chosen. One that fell silent over 10 s earlier counts on neither side. |

The tests have a case for each of the two rejected rules. The price is that when half the cluster really dies at once, a later restart waits for the dead.

## The hung disk

A witness now counts as running only while its heartbeats report no undue wait for its disk, which is the test that outside witnesses already had to
pass. A nearly full disk reports an endless wait, and so does not count either. That is wanted, since its log may stop at any moment. The price is
that in a cluster of three, a server beside one dead peer and one full disk keeps the dead one, and its restart waits.

## Result

On real processes, on a busy host, all of 200 writes were saved and all of 20 searches were full within about a second of the healing, and of the restart.

Servers that fail *together* still wait for each other ([known issues](../docs/known-issues.md)). No rule for dropping can mend that. It needs servers
outside the group to vouch for a disk.
