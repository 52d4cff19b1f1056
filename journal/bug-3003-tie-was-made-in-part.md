# Bug 3003: a different write with a used version overwrote a member

**Found by** an independent test of the core.

**Symptom.** After `{"price": 15}` at version 2, `{"price": 99, "stock": 1}` at version 2 was saved, and replaced the price.

**Cause.** A write was as new as its newest part, and a part with an equal stamp was written.

**Fix.** If a new write meets its own stamp with another text, it is made twice, once leaving such values alone. If the results differ it is stale as a whole. Comparing the texts would not do: a stored value includes newer changes beneath it.

**Tests.** `test_a_change_that_contradicts_its_version_is_stale` fails on fcdde5a4.

**Cost.** Two more passes over the payload, only for such a write.
