# 413: an import failed if a server died while it was planned

**Found by** an independent test of backups.

**How it showed.** One of five servers was killed during "planning", and the import failed.

**Cause.** The first `Begin` was sent outside the loop that resumes.

**Fix.** Every round sends its own, and waits for all answers, so that each survivor has a worker to resume.

**Tests.** `an_import_outlives_a_builder_that_dies_while_it_is_planned`.
