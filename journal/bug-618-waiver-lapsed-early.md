# `--without-witness` lapsed before it had acted

**Found.** By an independent test of old disks. Three servers lost power, and one's volume was replaced. The others were restarted with `--without-witness`, while packets to the replaced server
were dropped for 0.7 s. They waited for good, and another restart with the flag did not help. No data was lost.

**Cause.** The fix for [104](bug-104-unmounted-volume.md) let the flag lapse once its server was up and was no stand-in. Any heartbeat shows a server to be up, but only its verdict
on this boot shows it to be a stand-in. The flag lapsed between the two, and the lapse was saved.

**Fix.** While a server waits, the flag lapses only once the named server has vouched for this boot, other than as a stand-in (`Probation::has_word_of`). After the wait it lapses as before.

**Cost.** A named server that is heard, but cannot hear, is done without, just as one that is cut off both ways. A flag that has already lapsed stays so.

**Test.** `without_witness_holds_for_a_server_that_is_up_but_has_yet_to_answer` cuts one direction. Before the fix, the servers never became ready.
