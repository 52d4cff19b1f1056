# Bug 3223: an import into an empty collection undid writes

**Found by** an independent test of restores. An application created its collection as it started, and an export was imported into that, without `--append`. The import undid all of 100 upserts and deletes that were saved meanwhile, and exited 0. fcdde5a4 does the same.

**Cause.** `import` checked once that the collection was empty, and then sent plain upserts. A condition on each row would spare clients' upserts, but a delete without a version leaves no trace for any condition to test.

**Fix,** in format 10. Before its first row, the import begins a *fill* in every directory, through the log. From then on the directory remembers each id that is deleted, even an absent one (`replica/src/state/fills.rs`).
A row names its fill, and is stale if its id exists or has been deleted. If both writes have versions those decide, so a snapshot can still be loaded beside its feed.

**Why no delete is missed.** A directory takes a row only if it has the row's fill, and it has that only in these ways:

- It was asked, and confirmed with its whole share of the ids, as for a list. The import sends no row until all have.
- It is new, and the fill came with every range of ids that it was handed, along with the deletes among them. If one range lacks the fill, the directory drops it.

A leader ends a fill that has had no row for ten minutes, so a killed import leaves nothing for long. Later rows are refused, and the import fails. That also stops a row whose outcome was unknown from landing over a later write.

| Option that lost | Why |
|---|---|
| Refuse such an import without `--append` | It is documented, and `--append` overwrites just the same. |
| Build a hidden collection, and swap it in if the old one is still unwritten | Any write of any id would fail the import. It also changes the id that `NAME@ID` pins, and needs a delete that depends on every partition. |
| Refuse clients' writes during the import | Applications that write other ids meanwhile work today. |
| Lay a grave for every row first, which any client's write removes | It needs no new state, but writes each id twice, and holds them all in the memory of an empty collection's one partition. |
| Remember deletes only in the leader's memory | An election, or the spreading that every import of over 10,000 rows causes, would fail the import. |

**Cost.** During such an import and for ten minutes after, a delete of an absent id is logged, and every delete is charged 80 bytes. At other times a delete tests one empty map. Neither was timed. A collection has at most 64 fills.
Until format 10 is finalized, rows are sent as before.

**Tests.** `test_an_import_into_an_empty_collection_undoes_no_write`, `replica/tests/write_path/rows.rs`, and `deletes_go_with_their_ids_to_new_directories_whenever_the_fill_began`.
