# An empty server hid a mismatch of formats

**Found.** An independent test of operations had an empty server join a cluster of format 3 or 6. It waited for ever, named no format, and suggested `trellis init`. An old build did the same in a new cluster.

**Cause.** Every envelope is written in format 7 or later, and refused in any older one. So neither side could read the other's join request, and nobody answered with `Incompatible`.

**Fix.** Those two messages are also read and written as formats 3 to 6 had them. A joiner asks in that form after a second of silence, unless it has heard a cluster or a build of format 7,
which would take it for an old build.

**What failed.** Sending today's envelope under version 3: format 7 had renumbered `Incompatible`.

**Cost.** One more message to each silent address every 5 s.

**Tests.** `test_an_empty_server_says_that_its_cluster_has_an_older_format` and `test_an_empty_server_of_an_old_build_says_that_its_cluster_has_a_newer_format`.
