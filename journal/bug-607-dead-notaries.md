# 607: three dead servers of nine stopped partitions that had their majority

**Found by** an independent test of the admitted limits.

**How it showed.** Three notaries of one server died. Every partition kept two live replicas, and 8 of 12 saved no write in 45 s.

**Cause.** A write that a replica misses needs three of five notaries, and so does replacing them.

**Fix.** In format 8 a committee of five also logs every other running server, as a *deputy*. Half of the notaries and deputies together, which with the server
itself is a majority, are a second kind of write quorum. They are asked only if three notaries cannot save, or have not in a second. They then retire the
committee in the usual two steps, so later writes ask five servers again. A deputy that has been down for half a second is dropped, likewise in two steps.

A restart must hear from a server of every write quorum: three notaries, and over half of notaries and deputies (`Committee::lacking`). An emptied, old, removed
or unmounted deputy counts as such a notary does. A disk that names no deputies is covered too, since its notaries saved the record that added them.

**Ties.** If a server has an even number of peers, either a half may write without the other half, or the other may vouch without the first. Writes win, as they do among three and five servers.
The exception is a half that is one zone, as among seven servers in three zones, since a power cut from which a zone does not return was already served.

**Waits that remain.** In each row the live servers have the same disks, and hear the same. P and Q hold two of a partition's replicas.

| They see | In the harmful run |
|---|---|
| P restarts. Three of its notaries, or half of its peers, are silent. | Those, with Q among them, were cut off with P and saved writes. Then P went back. |
| P runs, and reaches neither three notaries nor a majority of the servers. | The rest are only cut off. If P and Q went on, P could go back and meet only the rest, which must serve as after a power cut that a minority did not survive. |

To serve the first row for three of nine, every write beside a dead replica would have to wait for half of the cluster, however large.

**Cost.** A restart needs over half of the servers that ran with it, where three notaries were enough. So after a power cut from which four of nine do not return, all wait, and not only those that lost three notaries.
Each server that comes or goes costs every other two syncs. The two kinds of quorum may overlap in one deputy, so [109](bug-109-two-old-disks.md) applies to deputies too:
it takes a bare majority that saves writes, two of those going back, and all the others of them staying silent.

**What failed.** At first a notary that a small committee had given up stayed on as a deputy, and two existing tests of restarts waited for it.

**Evidence.** The four tests of random rollbacks passed 800 seeds each, and the simulator 150 with seven to nine servers. That showed less than it seemed: with restarts that ignored deputies, the one for large clusters still passed 400.
So `a_volume_that_goes_back_and_changes_sides_never_loses_a_write` aims at them, with old and emptied disks. It catches that bug at its fourth seed, and passes 3,000 without it.

**Tests.** `consensus/src/tests/deputies.rs`, of which four were seen to fail, `a_volume_that_goes_back_among_deputies_never_loses_a_write`, the simulator's
`outages_and_bad_disks_lose_nothing_among_servers_that_have_deputies`, and the planted bug `unasked-deputies`. On real processes,
`test_a_partition_with_two_replicas_saves_though_three_of_nine_servers_are_dead`. `a_new_committee_counts_only_once_the_old_one_knows_of_it` now has ten servers, since its five of nine became a quorum.
