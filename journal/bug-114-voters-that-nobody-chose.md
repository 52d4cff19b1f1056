# 114: a move passed through voters that nobody chose

**Found by** the simulator, in seed 9110899.

**How it showed.** A change of voters put two of three in one zone.

**Cause.** A voter lost its disk during a move. The group was short of a voter, so it promoted the move's receiver beside the voter that this was to replace. That mixture may be spread
worse than the plan, or better, and then the plan's last step looks like a step back.

**Fix.** While a voter is to be replaced and every wanted server is up, nobody is promoted: the wanted voters take over in one step (`Group::promotion`). A group with one voter, or
with a wanted server down, still promotes whoever is ready, since a further copy then matters more than its zone.

**Cost.** Such a group has two voters until the lost replica is rebuilt, as it would with no move.

**Test.** `a_move_that_loses_a_disk_passes_through_no_voters_that_nobody_chose`.
