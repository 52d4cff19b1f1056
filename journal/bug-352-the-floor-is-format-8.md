# Bug 352: in format 7, writes by filter destroy saved upserts

**Problem.** Format 7 has no write that is checked where it commits. So until format 8 was finalized, a delete by filter read its matches and then deleted them by id, whatever had been
upserted in between. That lasted for ten minutes after each upgrade, or for as long as the format was held. [346](bug-346-slow-counts-in-an-upgrade.md) had the same root.

**Fix.** No server runs in format 7 any more. Its data is migrated by one restart of all servers, as that of formats 3 to 6 is. The imitation of old servers' rounding, the listing of matches by searches,
and the guards for format 8 are gone. Refusing only the writes by filter would have kept all of that.

**What was not obvious.**
- *Messages are tagged with the oldest format that holds them,* so servers in format 8 tag most of theirs 7. The tag cannot tell which format a sender runs in, and every `READ_FROM` stays at 7. The header's
  `format` can, so a server ignores a header below the floor, and says why.
- *54b9b63d stops when a header names a newer format.* One upgraded server would have stopped all the others. Headers are therefore tagged 8, which that build cannot decode. Join requests keep the tag 7, so that
  an empty server is still told its cluster's format.
- *5b5237a6 reads format 8, but does not know how a log gets there from 7 without `Finalize`.* It would replay the log otherwise, and reject the admission of a newer build. So a migrated directory is
  marked `format-9`, although it runs in 8, and a marker never falls.
- *Migrating straight to format 9 looked simpler.* But a disk from just before its cluster finalized 8 would then claim 9, and stop its older peers.
- *A logged precondition never has an unmarked set of doubles,* since the editor always parsed its filter exactly. So the reader of such sets could go. The mark is still sent, for 5b5237a6.

**Kept.** `OldEnvelope` serves formats 3 to 6, and is why an empty server [names both formats](bug-611-hidden-format-mismatch.md). `CountReplicas` is in the frozen protobuf layout, and only refuses.

**Tests.** `upgrade::migration` opens what 54b9b63d wrote, and what 5b5237a6 wrote without finalizing, and upgrades one server alone beside each.
