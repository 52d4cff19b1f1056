# 434: `import --append` erased payloads

**Problem.** A row replaced its whole point. So a file of ids and new vectors erased 100 payloads of 100, and the command exited 0. A file with only some
of the columns erased the other members in the same way.

| Way to keep a payload | Verdict |
|---|---|
| The command gets each payload, and upserts it again | It would undo any change that was saved in between. |
| The same, with a precondition on the payload | Two round trips, and a busy id can starve. |
| **A write `Merge`, which the id's directory decides** | Chosen. The directory fetches the record while it holds the id's queue, as for a change of payload, and logs an ordinary upsert. |

`Merge` is a call of its own, and not a flag of `Upsert`, because an older server would ignore a flag and erase the payload. It joins objects at any depth:
otherwise a column `seller.id` would erase `seller.name`. Nothing is coalesced into it, since its result depends on the writes before it.

**With no flag,** refusing every append would have stopped nightly jobs on collections that have no payloads. Keeping by default would have left stale
members where a job meant to replace them. So the command first gets the points, and refuses only if one would lose a member for which some file has no column.
Rows with no payloads are then still sent as merges, so that a payload written after that check survives.

**That rule had siblings.** It trusted a null in a column that exists, and skipped the check if every file had a column `payload`. So a column of nulls erased everything, as did an export of a collection
with a declared field and no payloads. Excusing only columns that are *all* null would have left a failed join of half the rows. Now columns play no part: with no flag, the import is refused if any stored member
is missing or null in its row, and every row is sent as a merge.

**In format 8,** rows still replaced whatever was written after the check. That format has no write that changes a vector and spares a payload, and its directories
may be led by servers that know no other. A conditional delete and then an upsert would leave the point absent in between, and checking just before each batch only shortens
the race. So there an append now needs `--drop-payloads`, which says that it replaces whole points. An older `import` sends plain upserts, and works as it did.

The check's cost was not measured.

**Tests.** `tests/test_old_payloads.py`, whose first two fail on 5b5237a6, and `a_merge_keeps_what_any_other_write_made_of_the_payload_whichever_comes_first`. For format 8, `test_an_append_in_format_8_replaces_payloads_only_if_it_is_told_to`.
