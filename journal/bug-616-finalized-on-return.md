# An upgrade was finalized as soon as a crashed server returned

**Found.** An independent test of operations killed the last upgraded server, and started it after `finalize_after_s`. The format rose 0.3 s later, which ended the chance to roll back.

**Cause.** The wait ran from when the metadata listed only able builds. That all servers were up was checked only at its end.

**Fix.** The wait starts again whenever a server is down, joins, leaves or has a new boot id. Boot ids catch a crash loop whose restarts are too quick to count as down.

**Cost.** A cluster in which some server fails more often than every `finalize_after_s` does not finalize.

**Test.** `upgrades::the_wait_for_a_new_format_starts_again_when_a_server_returns_however_soon`.
