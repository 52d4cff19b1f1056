# Bugs 3023 and 3024: order and batching showed when a place was set in halves

**Found by** an independent test of versions. Both need a `geo` field. fcdde5a4 refused every such change.

## 3023

**Symptom.** An upsert at 1 has a place, and one at 2 has none. Changes at 3 and 4 set `place.lat` and `place.lon`. In order, both were `not_found` for ever. If they overtook the second upsert, the point ended with the place.
A late upsert could also leave half a place, and an append then refused that row of an export.

**Cause.** A versioned write was judged by what its point had, which a late write may replace.

**Fix.** It is judged alone: it is refused only if it would spoil a sound place. Half a place is stored, and is in no area. A copy with stamps may have one too. No rule could have kept halves out, short of refusing every
change of one coordinate (bug 2005): in the order 1, 3, 2 each write is sound when it comes, and the result is a half.

**Cost.** A feed that only ever gives one coordinate is not told so.

## 3024

**Symptom.** Without versions, the same two changes were each `invalid_argument` alone, and both saved in one call. Likewise a change that was too large was saved if the next of its call made room.

**Cause.** The gateway [joins an id's changes](repeated-ids.md), and the directory checked only the result.

**Fix.** Joined changes stay apart, as the items of a patch. If they could pass the limit of size, or enter a place, the directory makes and checks them one by one (`directory_owner/patches.rs`). On a refusal the gateway already tries again in halves.

**Cost.** In those two cases a round takes only as many changes as go through 1 MiB of JSON. Format 8 has no patches, so there top-level changes are still checked together.

**Tests.** Four of `test_feeds_in_any_order.py`, which all fail without the fixes.
