# H2: the metadata lost its majority for good

**How it showed.** Nine servers joined zone by zone, and losing the first zone stopped every create, drain and rebuild. On four
servers, two lost disks did the same, and `--revive` did not help.

**Cause.** The metadata's voters were the first five servers to join. And only a sole survivor could revive a group.

**Fix.**
- The planner moves the votes, one at a time, from the zone that has most to one that has fewer (`cluster/src/voters.rs`). It uses
  the command `Place`, so existing clusters are corrected too. Where five voters cannot be chosen without half of them in one
  zone, as with zones of three, one and one, there are three.
- A group is revived from all of its survivors, and the latest log wins ([L3](bug-L3-revival-during-a-rebuild.md)).
- The survivors' log may be behind a copy that gossip gave to another server, and going on from it would give out the same versions
  and ids twice. So the new leader first proposes `Resume`, which takes the newest copy (`cluster/src/revival.rs`). The version
  leaps by 2^32, so a copy that turns up later is older. If any server was down, the next ids leap by 1,000 too.

**Tests.** `the_metadatas_votes_spread_over_zones_in_whatever_order_the_servers_joined`, and `node/tests/scenarios/revival.rs`.

**Cost.** `Resume` is a command of format 4. In format 3 the metadata is revived all the same, but if its log is behind another
server's copy, it takes no changes and logs an error. With three voters the metadata survives any zone, but no longer any two
servers. A change that only the lost voters and servers that were down had heard of is undone, and that can be the creation of a
collection.
