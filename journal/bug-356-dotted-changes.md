# Bug 356: a change of `seller.banned` is saved at the top level

**Problem.** Filters, declared fields and imports read `a.b` as a path. `/payload` read it as a name, so the change was `saved`, and a banned seller stayed in the results.

**Options.**
- *Follow a path only if it is declared.* Filters on undeclared paths would keep the bug, and declaring a field would change what a write means.
- *Follow it only if the payload has that object.* One call would then do different things to different points.
- *Refuse dots.* The caller would have to read and rewrite `seller`, and lose concurrent changes.
- **Always follow it,** with quotes for a name such as `a.com`. That changes a documented call, so it has an upgrade step.

**Fix.** An id with any path among its changes gets `Edit::Patch` (format 9), which its directory applies while it holds the id's queue. A path through a list or a plain value is refused: setting
every item does nothing to an empty list, and replacing the value loses it. Each object is taken apart once however many paths enter it, so a patch costs no more than its depth times the payload's length.
Types are checked on what the patch makes of an empty payload.

**Its siblings.** An upsert, or Qdrant's `set_payload`, takes names as they are, as Qdrant does. One that spells a declared path as a single name is now refused, since no filter would find it.

**Tests.** `patch::tests`, and `test_a_change_follows_a_path_and_keeps_the_members_beside_it`.
