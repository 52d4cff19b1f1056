# 428: a link to a linked partition gave no column

**Found by** an independent test of the fix of 421.

**How it showed.** `view/shop=7`, itself a link, gave `shop`, and a link to that did not.

**Cause.** Only the path as spelt and the real one were looked at.

**Fix.** Links are followed one at a time, and each step counts. `.` inside such a link still gives none, since the working directory is the real one.

**Cost.** None.

**Test.** `test_every_link_on_the_way_gives_its_column`.
