# 1602, 1603: a full or slow disk kept a dead server as a witness for ever

**Found by** an independent test of replication and storage.

**How it showed.** Of three servers, B had 12 MiB free, or syncs of 0.3 s. C died, and 20 s later A restarted. A waited for C, even once B's disk was well again.

**Cause.** A dead notary was dropped only while a quorum of the rest reported quick disks. A nearly full disk never does, though it gives receipts. A slow one did until it was asked for its receipt,
and the change was then given up, again and again. In larger clusters, the same report made a change swap one slow new notary for another.

**Fix.** The change is tried whenever a quorum is up, and its second step shows whether their disks work. A change that is under way keeps its new notaries as if they were members already.
Only a server that is leaving, and so drops notaries in one step, still asks for quick disks.

**The argument.** Any choice of notaries is safe. If the disk has hung, the change never ends and the dead notary stays, as before.

**Cost.** None was measured. A full disk gives two more receipts for each server that dies.

**Tests.** `it_serves_after_a_restart_long_after_a_death_beside_a_slow_or_full_disk` and `dead_notaries_are_replaced_though_every_disk_is_slow`.
