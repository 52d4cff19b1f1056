# Evidence from a host that has not rebooted

**Problem.** Of three servers, one that crashes or is paused just after another has died waits for the dead one ([606](bug-606-five-waits.md), [627](bug-627-power-cut-beside-an-absent-notary.md)). Its disk is
almost always sound, and its host has not even rebooted. Could the host vouch for it?

**What there was.** The kernel's boot id names a server's [clock](bug-120-snapshot-with-memory.md), and the [marker](marker.md) can hold a disk back. Neither ever stands in for a witness.

## Two kinds of evidence

[host-evidence.patch](host-evidence.patch) adds both to `consensus`, with a model of the host in its tests.

- **The kernel.** Its boot id is unchanged, and its memory has the log's position, written before use. A pause then wakes nobody, and a restart needs the word of any one peer.
  The argument was that only a reboot or a remount can bring an old disk.
- **A watcher.** Another process of the host has read the clock all through the pause, and saw no jump. The pause then wakes nobody. The argument is that a snapshot takes the watcher back too. If the clock leaps
  forward, the watcher sees that. If the clock goes back, peers' clocks jump, which wakes the server as it does today. So a watched pause is no worse than a cut link.

Of three servers, C is cut off. Either B dies and A is upset, or A and B save a write, B dies, and A goes back with its memory. Each cell is of 100 seeds in virtual time, and half of the snapshots are from during an earlier pause.

| What happened to A | Today | The kernel | A watcher |
|---|---|---|---|
| It was paused | waits | serves | serves |
| It crashed | waits | serves | waits |
| It went back with its clock, and crashed or not | waits | waits | waits |
| It went back, and its clock leapt forward | waits | **98 lose the write** | waits |
| The same, and it then crashed | waits | **100 lose the write** | waits |

**A wrong guess.** The watcher at first lost 98 too. It said only since when the machine had run, and the server kept that in memory that went back. Its word needs an end as well.

## Why neither was taken

**The kernel's word buys service with promise 1.** A machine whose clock leaps has the boot id, the mounts and the memory of one that was only paused, and the guarantees cover it today. `dilemmas.rs` stages both runs among three to five servers.

**The watcher is unfinished.** With it, the tests of memory snapshots, absences, embargoes, dropped witnesses and ambushes lost no write. One failed only because it expects a pause to wake. But the host's half was not built, so nothing ran on real processes or in the whole simulator.
The marker's keeper could be the watcher, where there is one. The control thread would have to read its word before acting on any event, and the two processes race after a leap.

It would also help little. A frozen container or a paused machine stops the watcher too, so only a signal to the one process, or a stall of its own, is covered. To cover a crash, it would have to outlive the server, which
neither a container nor the service's unit allows. That leaves a witness with no data on a fourth host, which is a new feature.

## What stays

[guarantees.md](../docs/guarantees.md#what-no-server-can-tell-apart) gives the two runs for each wait, as the waiting server sees them. Two could still yield to a new rule, in which other servers tell it more: that
[after growth](bug-606-five-waits.md), and that [just after a start on a bare mount point](bug-628-once-unmounted-witness.md). The waits of an unfinalized upgrade end with it.
