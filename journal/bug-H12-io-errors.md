# H12: a read error stopped a server instead of starting a repair

**How it showed.** With EIO from `enrolment-a` or from a file of the log, a server exited at every start, although it had a
second enrolment, and peers that could rebuild it.

**Cause.** Only a wrong checksum counted as damage. But a read error cannot simply count too: it may pass, and it may strike
several servers at once, which would then all give up sound logs.

**Fix.**
- Both enrolments are read, and one that fails is rewritten from the other. If neither can be read the server does not start. It
  never takes itself for new.
- A read error in a log file that holds only obsolete records is ignored, and the file is removed.
- After any other, the server reads its log again each second, and listens to its peers' heartbeats (`node/src/unread_log.rs`).
  It sets the log aside only after five seconds, and only while each of its groups has a leader without it. A server that cannot
  be rebuilt refuses to start, as before.
- A *write* error made the server read its log again and write to the same place, for ever. It was up for a moment each second, so
  its peers never replaced it. Now a log that fails again without having got further goes on in a new file, and the old one is not
  reused. If the new file cannot be written either, the server stays silent, and is replaced as a dead one is.

**Tests.** Those of unreadable files and of disks that take no more writes in `node/tests/scenarios/damaged_logs.rs`, and
`damage_or_a_read_error_among_obsolete_records_is_harmless`.

## Cost
None in speed or format. If the server leaves one of its groups without a majority, it waits for as long as the errors last.
