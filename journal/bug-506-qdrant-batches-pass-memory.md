# Bug 506: Qdrant's batches and their replies passed `--memory`

**Found by** an independent test of stress. A batch of 45 KB had a reply of 735 MiB, and parsing 30 MB of deletes took over 400 MiB. [Bug 502](bug-502-payload-changes-fill-disks.md) has the part about changes of payload.

**Cause.** A charge is capped at half of a pool, so a reply of any size passed. A batch held all of its operations parsed, and untagged enums made a tree of their input first.

**Fix.** A reply of over 1 MiB claims its whole size from what the process has to spare, as its points arrive. A batch checks each operation and keeps only its text. Values with several forms are told apart by their first byte.

**Rejected.** A limit on a batch's items or reply would refuse calls that a large server can answer. **Cost:** a batch's operations are parsed twice, which was not measured.

**Tests.** The two of bodies and batches in `crates/trellis/tests/processes/hostile/payloads.rs`.
