# Bug 1303: format 8's `export` dropped named vectors and versions

**Found by** an independent test of the operator's tools.

**How it showed.** A nightly job still ran 5b5237a6. Export and import exited 0, and none of 300 points kept its named vectors or its version.

**Cause.** That of bug 406: protobuf skips unknown fields, and that fix knew only clients from before payloads.

**Fix.** `export` states the newest format that it knows in each call for ids, and a cluster of a newer format refuses it. That needs no code for later formats. An export lists once more at its end, so it also notices an upgrade that was finalized meanwhile.

The Rust clients of formats 8 and 9 state nothing, and their calls are alike. So either is refused a page of ids if the collection has named, sparse or optional vectors, or if a point on the page has a version.
Refusing such gets instead would stop every older program that reads one point.

**Cost.** fcdde5a4's `export`, which would keep all of that, is refused those collections too, as is `list_ids` in its Rust client. For other collections, their listing now reads each point.

**Left.** A point that gets the collection's first version between an old export's listing and its get is exported without it.

**Tests.** `test_an_export_of_format_8_is_refused_only_where_it_would_drop_something`, which fails without the fix, and `a_client_that_copies_points_must_know_the_clusters_format`.
