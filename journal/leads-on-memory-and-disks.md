# The leads on memory and disks, panics, and floods of every route

Independent tests of storage and of stress left these suspicions. Runs are on real processes, once each, on a host with two to four times as much work as cores.

## Leads

| Lead | Outcome |
|---|---|
| Collections with 32 long fields are all admitted | Reproduced: 1,041 took a server of 128 MiB to 144. Each took about 60 KB more than one with no fields, so a path now counts twelve times. That server refuses the 563rd, at 93 MiB. A `PATCH` is refused too, but only if the collections alone would fill a server. Test, written afterwards: `the_paths_of_declared_fields_count_against_memory`. |
| A build of columns keeps every payload that changes meanwhile | Fixed: it keeps their keys, within the columns' room, and their addresses. Test, seen to fail: `what_changes_during_a_build_is_kept_within_the_room`. |
| A baton over 8 MiB breaks a shared link | No such baton was produced. A sender now leaves one out, so that only its search is lost. Test, not seen to fail: `a_message_that_would_end_the_connection_is_left_out`. |
| A stalled upload holds a stopping server for 26 s, while gets fail | Reproduced. Reads are now answered while a write is open. The wait stays, since the client could not otherwise learn its outcome ([324](bug-324-restart-left-upserts-unknown.md)). Test, seen to fail: `a_stopping_server_answers_gets_while_it_waits_for_a_stalled_upload`. |
| Only the first of merged changes hears that it is stalled | True by reading, and fixed. It has no test. |
| Spreading a new collection fills small disks | On disks of 400 MiB, upserts were refused once on the way to 59,000 vectors of 768 floats, and resumed by themselves within 3 s. Disks of 160 MiB stayed full at about 20,000, but their files and the log did reach the reserve. Deleting a tenth let upserts go on. Not changed. |
| A full disk refuses a change that shrinks a payload | True, and kept. A change writes its whole record again before anything is freed, so such changes could use up the reserve, as in [502](bug-502-payload-changes-fill-disks.md). Deletes work. Looking at it found a state that is mended under [510](bug-510-nearly-full.md#disks). |
| Deletes on full disks left upserts refused | That is the cause of [507](bug-507-deletes-on-a-full-disk.md). The run above resumed within 6 s. The lead's own load was not repeated. |
| A repair leaves a stale checkpoint of the same index | By reading, [703](bug-703-erasure-put-off.md)'s fix drops every earlier entry, whatever its index. |
| Damage to two logs goes unnoticed | Logs are written anew: [108](bug-108-routers-not-scrubbed.md). |
| A replaced replica's files stay while a voter is down | True, and a stated limit: they may be the last copy. |
| Floods of gets end as 503 | Gets and scrolls now end as 429 or 504. Pages of long string ids can still end as 503. |
| Resident memory creeps | Not seen in a short run: with writes, searches, gets and counts on 1,000 ids it was 60 MiB after two minutes and 62 from the sixth to the tenth. That does not rule out a slow leak. |

## Panics

We read the `expect`s and indexes of the API, filters, Qdrant's calls and columns as a list, and saw none that an input reaches. That proves little, so such a panic no longer ends the process.

| A panic in | Ends as |
|---|---|
| A handler, or what it moves to another thread | 500 |
| A reply's body or a stream | that reply is cut short |
| A walk or a reranking | the search begins again elsewhere, or is partial |
| A precondition, or a merge of payloads | an unknown write |

None of these changes a replica. Applying an entry already halts only its replica. Any other panic still aborts: in the rest of the control thread and of the engine, and in an import's or a backup's own threads.
The simulator and the tests contain none of the four, so they still fail at one.

A build that panicked in filtering or merging one payload stayed up through searches, counts, scrolls and changes, and that point could be deleted. Test: `a_panic_in_a_request_fails_only_that_and_any_other_aborts`.

## Floods

`tests/floods.py` has 200 callers send one of the largest requests, over HTTP, gRPC or Qdrant's API, to a lone server with TLS and little data. Another key meanwhile searches and asks for `/healthz`, each time on a new connection.
It leaves out imports, backups, drains and the cluster's settings. At 128 MiB it found these.

| Request | Peak, MiB | Cause, by reading | Fix |
|---|---|---|---|
| 32 MiB of payloads in JSON | 149 | Parsing claimed memory for numbers, and none for text | It claims both |
| The same over gRPC | 155 | Each connection could read 1 MiB before its call was refused | A turn reads 64 KiB |
| Qdrant's batch of 1,000 queries, once its searches [could wait](bug-226-lone-batch-overloads.md) | 140 | Parsed queries and waiting searches were not charged | They are |
| A get of 9,000 long ids | 139 | Its ids were not charged while it waited | They are claimed, or else stay charged |
| `check` | 16 callers had no answer in 60 s | Each ran its own | Those that wait share the next |

Afterwards all 89 requests ran at 128 MiB, the first 82 at 256, and the first 68 at 2,048. No server died. Three passed `--memory` by the ids of gets, and kept within it once that was mended.
Qdrant's largest upsert of payloads took 129 of 128 MiB in one of two runs, so the smallest server has no margin.

The other key waited for over a second in 39 of the 219 runs that were made three at a time. The host's load was about 80 to 120 on 32 cores, so that is yet to be settled on an idle host.

The fixes of parsing and of `check` have unit tests, written afterwards. The other three have only this script. A test of parsing on a real process passed without its fix, and was dropped. **Cost:** not measured.
