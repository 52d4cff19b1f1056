# Bug 1501: a server that was short of CPU got writes refused

**Found by** an independent test at 100M, where other tenants took up to two thirds of some machines, and up to 14% of writes failed. On one host it shows when a server runs for 3 ms in every 33.

**Cause.** Slowness was judged only by heartbeats' trips, and such a server still makes quick ones. So it kept its leaderships, or got them back after 3 s. Other leaders also went on handing it linking searches.
Linking fell behind, and every gateway held the upserts back.

| Sign of a starved server | Verdict |
|---|---|
| Its strain | That is CPU time taken, so a server that is stopped most of the time looks idle. |
| A leader that stays congested, or a long queue of linking | The one leader of a new collection looks the same under any bulk load. The sign also goes once the work has moved. |
| **The share of its time that is withheld** | Chosen. It names the cause, and lasts as long as the cause does. |

Only the last was built. A server measures two things, over about 2 s: how often a sleep ends over 1 ms late, which shows a hypervisor or a quota, and how long its threads wait for cores that other programs have.
It is *starved* if the larger share is over half, and 35 points above most servers'. Those that are starved count as the worst, so they stay a minority.
A starved server gives up its leaderships, and gets no linking, until it has been well for 5 s. That time doubles with each relapse, up to 320 s. The heartbeat's two new fields need format 10.

Five servers of one thread shared six cores of a busy host, with 100,000 vectors, and one server ran for 3 ms in every 33. Each figure is of one run.

| Inserts a second, beside 200 deletes | fcdde5a4: not saved; p99 | With the fix | With that server dead |
|---|---|---|---|
| 700, for 80 s | 0 of 72,000; 351 ms | 0; 399 ms | 0; 103 ms |
| 2,000, for 50 s | 47,854 of 110,000; 5,140 ms | 770; 1,444 ms | 0 |

The finder's case is the first row, which this host was too quick to fail.

## Its leases and its calls
That left a starved server worse than a dead one. It kept its leases, so every write waited for it, and clients still called it.
Now [one verdict](fitness.md) makes its groups do without it, and takes it out of the routes. That page has the present measure and waits.

| In virtual time, with a tenth of every 100 ms | A write's p95 |
|---|---|
| If it keeps its leases | 273 ms |
| Now | 86 ms |
| With that server dead | 83 ms |

Five real servers then took 1,000 inserts and 200 deletes a second for 30 s, in one run on a host with a load average of 130. With one running for 3 ms in every 33, all 36,000 writes were saved, and p99 was 216 ms.
With it dead, 60 were refused, and p99 was 574 ms, which shows mostly the host's noise. The victim was found within 2.3 s, and none of the other four was ever taken for slow. It has not been tried under real steal.

**Tests.** `a_server_that_is_short_of_cpu_slows_other_clients_no_more_than_a_dead_one`, `a_starved_server_holds_a_lease_only_while_its_group_needs_it`, `a_starved_server_gives_up_its_leaderships_for_longer_each_time` and `servers_that_are_all_short_of_cpu_keep_their_leaderships`.
