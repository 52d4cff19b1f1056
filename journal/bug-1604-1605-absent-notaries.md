# 1604, 1605: committees followed deaths too fast for a power cut, and too slowly for a pause

**Found by** an independent test of replication and storage.

**How it showed.** Nine servers stopped half a second apart, and the last two did not return. Only two of the seven became ready (1604). Of six or seven, a zone died, and 5 s later two servers of another were paused for 2 s.
Both waited (1605).

**Cause.** A committee had one way to follow a death, which was to drop the server. Dead deputies went after 0.5 s, so the last to lose power had the committees of a small cluster, and could not do without two.
Dead notaries stayed for 10 s, so they and one server that had woken were a write quorum, with no spare.

**Fix.** Dropping a server both takes quorums away and makes new, smaller ones. Only the first helps a restart, so from format 10 it is done by itself. Deputies now stay for 10 s, like notaries. After 0.5 s,
servers that are down are logged as *absent*, and **a write quorum must have two servers that are not** (`Committee::absent`).

**The argument.** A restart must hear from every write quorum that the disk's committees allow, and that rule is unchanged. The list of absent servers is part of a committee, and changes in the usual two steps.
So no position is notarised by a quorum that some admissible disk does not know of. Every quorum of such a committee is also one of the committee without the list, so no restart waits for more than before.

For writes, the servers that are not absent must keep two after any loss that the guarantees' table allows. They are a write quorum when the list is made, so at least three, or four among eight servers.
Among twelve, a list that left fewer than two outside some zone is not made.

**Rejected.** To need no spare of a witness that only woke, as the report proposed. Two machines of one zone share no partition, and may both be restored with their memory, which looks just like the pause.
They could have saved writes with the dead zone alone, had that only been cut off from the rest. One of the two runs has to wait, and now it is those writes.

**What failed.** One of five servers also waits if it is paused within 10 s after two have fallen silent. A list would there leave both remaining notaries indispensable, so we tried dropping the two after 0.5 s.
That leaves two notaries of which either is a quorum, and the test of two restored machines lost a write at its first seed. It was undone, and that wait stays (627).

**Cost.** That is the new wait: a zone of six servers is out for over a second, a second zone dies before it is back, and only the first returns. It used to serve if the first was out for under 10 s.
Until format 10 is finalized no list is kept, so a restart in the 10 s after a zone of nine has died may lack its spare.

**Tests.** `consensus/src/tests/absences.rs`, and the planted bug `absent-quorum`.
