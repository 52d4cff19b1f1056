# Bug 344: imports, appends and exports failed on a slow link

**Found by** an independent test of the fix of 322, at 1 Mbit/s. 54b9b63d fails too.

**Causes.** An append sent 16 batches at once, whatever the link carried, though each had the time for only its own bytes. An import's sample came in messages of 4 MiB, and the server took 30 s without a
whole one for silence. An export asked again and again for the megabyte that had not arrived in 8 s.

**Fix.** An append sends one more batch at once for each that was quick, and half as many after a slow one. The sample and the plan go in pieces of 256 KiB. An export asks for a quarter of what has just failed. A floor of 64 ids was too high for payloads of 5 KB, as an independent test found.

**Cost.** On such a link each batch of an export still fails once or twice first. A program's own `get` keeps its limit of 8 s.

**Test.** `test_a_command_moves_its_rows_over_a_slow_link`, whose three cases fail without the fix.

## The fix slowed an export after an outage

**Found by** an independent test of the clients, as a lead. Every failure quartered a batch's gets, and nothing made them grow. So after five failures, the rest of up to 1,024 ids were read one at a time.

**Fix.** A get that takes under a second doubles the next.

**Test.** `gets_grow_again_after_an_outage`, which fails without the fix.
