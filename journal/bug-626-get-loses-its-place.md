# 626: a get of a busy point gave up its place early

**Found by** the simulator, beside a dead server on a slow network.

**How it showed.** A get timed out, although later gets of its id were answered.

**Cause.** A write is refused after three quarters of a short deadline, since it could no longer finish. A get was put out of its id's queue then too, and began again at the back.

**Fix.** A read keeps its place until its deadline.

**Cost.** It takes up that place for a little longer.

**Test.** `a_get_keeps_its_place_among_writes_until_its_deadline`, seen to fail.
