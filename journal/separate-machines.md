# Format 7 on separate machines

## The questions, written before any machine was borrowed
On one host all servers share a disk and a memory bus, and a message costs no network. So these are open:

1. **What does one message cost on the test machines, and what is the tail of a bare echo?** The margin of the ratio from 10 to 20 servers depends
   on the first, and the bound on p99 on the second. Five servers and two generators answer it in a few minutes, and rehearse the ssd profile.
2. **At 100M in the ssd profile, do 20 servers carry 1.7 times the load of 10, and 40 more than 20?**
3. **Do 40 hold 50,000 searches a second with their writes for ten minutes, if one machine is cut off half way?**
4. **Do 200 servers idle at under 3% of a core each, and serve the main job?** On 16 cores of a busy host they used all that there was, and kept losing leases.
   One idle machine of 32 cores answers it.

[runs-after-d7f54cc.md](runs-after-d7f54cc.md#separate-machines) has the answers to 2 and 3, and [scaling.md](scaling.md) that to 4. **All three are no,** but throughput did rise from 20 to 40.
It took 206 core-hours, of which about 25 went on two loaded clusters that stood idle.

## One message
`trellis bench echo` through five VMs of 4 cores, for 4 s each. Packets pass through a tunnel in user space, which is most of the machine's cost.

| Echoes a second; hand-offs | p50, p99 in ms | The relay's µs a message | Its machine's |
|---|---|---|---|
| 5,000; none | 2.4, 6.7 | 58 | 351 |
| 20,000; none | 2.5, 6.8 | 23 | 127 |
| 20,000; 0.5 | 4.6, 14.1 | 19 | 124 |
| 40,000; 0.5 | 5.1, 15.5 | 11 | 77 |

## The rehearsal found the disk's queue too short
With 12M vectors on those five, in the ssd profile, 32 reads in flight for each server gave 13,500 searches a second, 128 gave 26,900, and 256 gave 30,400. Each is one run of 8 s.
The default had been chosen where all servers share one disk, and is now 192 on such a machine.

## The ssd profile has no room for inserts at 100M
It had at 12M. At 100M on 10 and on 20 servers, 66% of writes were not saved, which is nearly every insert, and `status` asked for more memory. The profile allows 143 B a stored vector
and 256 MiB. A server keeps back about that 256 MiB, and charges 80 MB for routers. We did not find which part had grown, and gave every server a tenth more.

## Why the ratio is 1.36
| In the last hold that was met | 10 servers | 20 | 40 |
|---|---|---|---|
| Search threads, µs a search | 509 | 668 | 979 |
| Control threads | 118 | 159 | 213 |
| Waiting for hand-offs and leases, ms | 10 | 18 | 27 |

If all of the search threads' rise is put down to hand-offs, one costs some 600 µs here. Trellis itself got only 1.6 to 1.9 of each machine's 4 cores. On two of the forty, the whole machine used 2.9, and a third lost 30% of its time to its host.
The twenty were also the worse machines: their bare echo had a p99 of 61 to 65 ms, and the ten's 13 to 15. The forty were importing nearby during both series. So these runs cannot divide the miss between Trellis and the machines.

Three holds on ten servers failed: 29,818 a second with 1.7% of searches failing, 27,731 with 0.19%, and 28,955 with a p99 of 158 ms.

## The ten minutes
They were just over the limit from the start: 0.09% of searches failed before the cut, and 0.16% after it. The cut itself cost about 800 searches within two seconds. The cache's share of blocks was 22% just before
the hold and 12% over it, and p99 crept from 150 ms to 200. The worst 10 s had a recall of 0.937, from about 100 samples. No write was refused, and 561 of 4.5M ended unknown.
Rebuilding was put off, so the lag of the replicas that were cut off grew. Ten seconds of skewed traffic afterwards, at the same rate, lost 2.5% of searches.

## Imports
Every server's machine was a sender, and each plan was made beforehand, which takes 53 to 59 s on 8 cores. A plan for 1B took 365 s there, and 15 GB.

| Seconds for 100M | 10 servers | 20 | 40 |
|---|---|---|---|
| Sending rows | 127 | 87 | 53 |
| Sealing | 47 | 21 | 13 |
| Linking | 1,022 | 516 | 470 |
| Writing and copying | 128 | 94 | 54 |

**Linking hardly gained from 20 to 40.** Each builder's own threads had used only 400 to 660 s of CPU by then, so they mostly waited. Our guess is that every wave waits for codes from the slowest machine.
Fetching further ahead should be tried before a billion is imported.
