# 614: a revival waited for servers of an older build

**Found by** an independent test of the fix of [106](bug-106-revival-over-a-majority.md).

**How it showed.** Half way through an upgrade, with host names in `--join`, `--revive` said that a running server had not answered.

**Cause.** The roll call was a new envelope, which format 7 cannot read.

**Fix.** It now uses three messages of format 7 (`node/src/member/roll_call.rs`). A server with no data answers a probe. A member answers a status poll, whose number is the cookie of
the name that was called. And the caller knows its own name by that cookie. The two envelopes are gone.

**Cost.** A poll must name its addressee, so an awaited address is sent one for each known server. An address that leads to another cluster no longer answers, and must be taken out of `--join`.

**Test.** `a_revival_takes_another_name_of_a_known_server_for_an_answer` checks that only envelopes of format 7 are sent. One run on real processes, beside two servers of 54b9b63d under other names, revived too.
