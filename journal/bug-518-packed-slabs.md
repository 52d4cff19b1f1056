# 518: ten minutes after a delete, searches cost a third more

**Found by** a profile of servers that had run for 20 minutes with a few deletes. Finding rows took 118 µs of a search instead of 22, and the whole search 555 µs instead of 408. No short hold sees it.

**Cause.** After deletes a leader makes a lap of its slabs, to replace anchors that could give a point away. That packs any slab with one free slot, and only inserts into all of its free slots unpacked it.
Each row of a packed slab is found through a table, which is a cache miss that nothing prefetches. A full memory packs slabs too, and they stayed packed when it had room again, and across restarts.

| Option | |
|---|---|
| Do not pack for new anchors | The free slots' bytes would differ from those that format 8 gives them. |
| Never pack for a few slots | A full server would get no memory back, or would need more after a restart than before it. |
| **Each replica unpacks such slabs while memory has room** | Built (`replica/src/unpacker.rs`). Packing does not show in a slab's bytes, so it needs no command, and it covers all three ways. |

A slab is unpacked if under an eighth of its slots are blank, and a leader packs one at a quarter, so the two do not alternate. The 20-minute run was not repeated.

**Other costs that grow with age,** by reading:

- A walk read the state of each entry's row, one miss after another, once its slab had a free slot. It now looks in the slab's list of them.
- The survey of far groups read a slab again after most writes to it. See [write-roofline.md](write-roofline.md).
- Tombstones stay under 5%, and the directory's patch under a sixteenth of its table. Dictionaries are compacted by sweeps. These were left.

**Test.** `a_slab_that_is_packed_for_a_few_free_slots_is_unpacked_once_memory_has_room`. Its first half shows the slabs staying packed while the unpacker is idle.
