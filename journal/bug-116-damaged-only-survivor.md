# Bug 116: a revival gives up a partition whose only survivor is damaged (open)

**Found by** reading the rules of revival.

**Cause.** A replica is loaded whole or not at all, and one that cannot be loaded counts as lost.

**Not fixed.** It needs a loader that salvages the sound blocks. The files are kept meanwhile.

**Test.** `test_a_revival_salvages_a_survivor_with_a_bad_bit_in_its_files` is expected to fail.
