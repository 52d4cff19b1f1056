# An exact search was partial with every server up

**Found.** The simulator's seed 4501987.

**Cause.** It listed cells that were only being prepared, which other holders did not know.

**Fix.** It leaves those empty cells out.

**Cost.** Not measured.

**Test.** The repository has none yet.
