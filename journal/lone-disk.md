# Why a lone server needs `--alone` to restart

## The problem

A cluster saves id 0 on one server, grows to three, and saves id 1. All lose power, and the first comes back with a snapshot from before the
others joined. That disk names no witness. With no `join` list, the server became ready and said that id 1 did not exist. It also
saved writes that the cluster would never see. [bug-L1-old-disk.md](bug-L1-old-disk.md) left this open, as a test that was expected to fail.

The old disk and the disk of a cluster that never grew have the same bytes, and in both cases no peer answers. So no rule that looks only at the
disk and the network can serve in one case and wait in the other. The deciding fact must come from the settings.

## Options

| Option | Verdict |
|---|---|
| Tell operators to give the first server a `join` list | What we had. The default was the unsafe one. |
| Wait some seconds for callers | The others may be down for longer. |
| Admit only servers that are in the first server's `join` list | Safe, and restarts need no flag. But `serve` followed by `serve --join` would stop working, and clusters that have already grown with no list would stay exposed. |
| A restart waits unless it has `--alone` | Chosen. A forgotten setting costs a wait that explains itself, and never an answer. Scripts that restart one server must add the flag. |

## What keeps the flag true

A flag that survived the cluster's growth would bring the bug back. So a server with `--alone` admits nobody, and one whose metadata lists others
exits if it has the flag. Ignoring it there, with a warning, would leave it in the unit file until the day of the rollback. It cannot lapse by a file
as `--revive` does, since that file would be rolled back too.

A server that waits admits nobody either, unless its `join` list names others. An unknown joiner shows nothing about the past, and to admit it would
fork the cluster. So a restarted server grows by one more restart, with the newcomers in its list. `trellis cluster add` does that. The refused joiner
logs the reason and keeps asking, so the order of the two steps does not matter.

Two cases needed care:

- A `join` list may name only the server itself, under another name. Finding that out used to end the wait. Now it counts as an empty list.
- After a failed sync a node reads its disk again, which looks like a restart from below. A first boot would then have waited for a flag. The process
  remembers that it was the only server, and memory is not rolled back with a volume.

## What is left

Settings that are rolled back with the disk, and a false `--without-witness`, are an operator's word that no server can check.
[docs/guarantees.md](../docs/guarantees.md#an-old-disk-needs-a-witness) states both as limits. The code that keeps two histories apart stays for them.

`crates/sim/planted/lone-disk-answers.patch` puts the old default back.
