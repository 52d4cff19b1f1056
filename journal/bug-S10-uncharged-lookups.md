# S10: streamed searches held memory that nothing was charged for

**How it showed.** A read-only key streamed batches of one search for a collection that does not exist. A server of 256 MiB went from 75 to 210 MiB, and
another key's calls took up to 2.8 s. With no majority for the metadata, 300 batches that were padded to 1 MiB took a server of 64 MiB to 472.

**Cause.** Such a batch waits for a lookup, and was charged only 512 bytes for each search. And a decoded vector is a slice of its
message, so it kept the whole message alive.

**Fix.** A batch is charged 8 KiB and its collection's name during its lookup, or else its searches are refused. Its vectors are copied.
With [the turns of S8](bug-S8-false-overload.md), the first flood then took the server to under 140 MiB, and the other key's calls took at most 0.5 s.

**A name sent twice.** Somebody else then broke that fix. If a message names its collection twice, the second name is decoded into the room of the first, and only its
length was charged. Gets had the same flaw, since their charge is replaced once they are parsed: 120 that waited for a partition held 128 MiB on a server of 64. Now a lookup
is charged for the room, and the other calls give it up.

**Tests.** `hostile::lookups` in the tests of processes. `tiny_batches_are_charged_for_their_lookups` once failed with a broken pipe. Its batches had arrived in
one burst, so the stream's buffer had to grow while memory was short, and the server rightly ended the call. The test now has the buffer grow first.

**Cost.** One copy of each vector that waits for a lookup.
