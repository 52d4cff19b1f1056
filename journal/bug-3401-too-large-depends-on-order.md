# Bug 3401: `too_large` depends on order (open)

**Found** while [stamps were redesigned](stamps-as-a-tree.md), by reasoning.

**Symptom.** A payload has 40 KB. Version 2 removes that, and version 3 adds another 40 KB. If 3 comes first it is `too_large`, and a consumer that takes that for final drops it.

**Why no server can fix it.** Take a second feed with no version 2. Versions need not be consecutive, so when 3 comes the server has seen the same of both feeds, and must answer alike.
The second change must be refused, and never take effect. The first must take effect. So the first has to be sent again. Each other answer breaks the second feed, which is the commoner:

| Answer to version 3 | What becomes of the feed that really is too large |
|---|---|
| `saved`, and kept unseen as a grave's remains are | A saved change never shows, against promise 17. |
| `saved`, and shown, with some slack in the limit | It stores a payload that no upsert or append takes. The bug returns once several changes overtake. |
| `not_found`, or `unknown`, which consumers send again | It is never told why, and a consumer that works in order stops at it for a day. |

**What was done.** The manual now says to send such a write again. `follow_feed.py` and `resend_versioned` already did. That ends the example as in order
(`a_change_that_fits_only_after_a_late_removal_is_made_when_it_is_sent_again`). It does not end every feed: two late writes that each remove one large member and add another can both be too large beside a third that overtook them.

**Test,** expected to fail: `known_issue_3401_a_change_that_fits_only_after_a_late_removal_is_not_refused_for_good`.
