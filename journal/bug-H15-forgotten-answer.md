# H15: a revived partition resumed, and then halted

**How it showed.** One of 1,100 simulated revivals during a change of cells. The partition agreed with the others and resumed. Its replica then
stopped at an entry that did not fit: "an answer is kept until it has been recorded".

**Cause.** A partition that stores a vector answers with its address, and repeats that until a later batch says that it has been recorded. The survivor
had every message that was sent, but not the entry that recorded one answer. So the [comparison](bug-L2-revival-that-missed-writes.md) found nothing
wrong. The partition sent that message again, and the ack came without the address.

**Fix** (`replica/src/state/revival.rs`). The others also say which answers they have forgotten. A partition that still needs one of those is sealed.

**Tests.** `a_log_that_has_every_message_is_behind_if_it_needs_a_forgotten_answer` fails without the fix.

**Cost.** Such a collection is read-only until it has been exported and imported. Format 4 has one more field.

**Trying to break it.** The first test was a seed of `a_collection_can_be_revived_at_any_point_in_a_change_of_cells`. Later changes moved its timing, and it
passed with the fix taken out, so the rule now has a test of its own. No replica halted in 780 further revivals, of which 381 resumed.
