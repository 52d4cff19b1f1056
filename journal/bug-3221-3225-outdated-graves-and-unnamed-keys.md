# Bugs 3221 and 3225: a backup had outdated graves, and an export's record followed a key's position

**Found by** an independent test of the fixes of restores and exports.

**3221.** A restored collection dropped upserts as stale that its source saved. A directory keeps the graves that it hands over, so that a backup has them while they are on their way. But backups went on
copying them for a day, although the new directory might have forgotten or lowered them. A backup now leaves out the graves of other directories' ids, if the layout has been stable since it began.
One that runs while cells change still has them all, and so can still be too strict.
The test is `test_a_restore_buries_no_id_whose_grave_was_forgotten_after_its_collection_spread`.

**3225.** [Bug 430](bug-430-parts-of-two-exports.md)'s record of exported parts was for each key's name. An unnamed key's name is its position, which changes when another key is removed and the server restarts.
A run's name could then be used again, and two nights' parts imported as one. Such a key is now known by a hash of its secret. The test is `an_unnamed_key_keeps_its_identity_when_another_is_removed`.
