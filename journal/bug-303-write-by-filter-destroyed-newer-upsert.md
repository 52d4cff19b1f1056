# Bug 303: a write by filter destroyed a saved upsert that did not match

**Found by** an independent test of the clients. One client upserted "stale" points as "fresh" while another deleted, cleared or changed them by `state = stale`. With no fault,
those calls destroyed 40, 40 and 110 of 4,500 saved upserts each.

**Cause.** The call found ids, and then wrote them unconditionally. Qdrant's overwrite and clear likewise removed the keys that they had read earlier, and kept any added since.

**Fix.** `Write::Edit` carries a precondition, which the id's directory checks while it holds the id's queue. The log gets an ordinary delete or change, so nothing stored is new.
Replacing a payload is one such edit. A small filter is itself the precondition. A large one is tested by the gateway, which sends the payload that matched, and the filter only if that has changed.

**Rejected.** Always sending the filter: 10,000 listed values would go with every id, and be tested on the control thread. Only comparing the payload: a busy id would starve the call.
Using edits once all servers read format 8: a server may still be rolled back until it is finalized. Refusing these calls until then: they would fail throughout a rolling upgrade.

**Cost.** The directory fetches each record, so a delete by filter now reads what it deletes. That has not been measured. **Until format 8 is finalized** the gateway tests each point just before it
writes, which narrows the race but does not close it.

**Tests.** `tests/test_edits.py`, `crates/replica/tests/write_path/edits.rs`, and `crates/trellis/tests/processes/upgrade/edits.rs`, which also checks that bug 302's numbers wait for format 8.
