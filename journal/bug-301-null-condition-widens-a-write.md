# Bug 301: a null or empty condition widened a write

**Found by** independent tests of the clients and of searches. A delete by `{"must": [{"has_id": null}]}`, which is what an unset list becomes in Go or Python,
emptied the collection and returned 200. So did `{"owner": null}` through Qdrant's API, and `{"must": [{"should": []}]}`.

**Cause.** The parser dropped null members before it looked at their names, and took what was left for an empty filter, which holds for every point. It kept only
the last of two members with one name. The guard on deletes only counted nodes, and Qdrant's API wrapped every filter so that it passed.

**Fix.** Every call refuses a null condition, an unknown name and a repeated one. `Filter::check_for_write` also refuses each part that says nothing, and a filter that its
empty lists make true of every point. Deletes and Qdrant's changes of payload both call it.

Python refuses NaT and masked values, which NumPy turned into nulls that its caller never wrote.

**Rejected.** Refusing every null: Qdrant's models, when dumped whole, spell out each unused clause, bound and test as null. So a null beside a real condition or bound is
still absent, in writes too: `{"gte": 5, "lte": null}` is how callers of either API say that there is no upper bound. Refusing empty parts in reads: their meaning is documented, and they lose nothing there.

**Cost.** A write's filter is parsed once more. A write with `"should": []` must now leave that out.

**Tests.** `a_null_unknown_repeated_or_rounded_condition_is_refused` and `a_write_takes_no_part_that_says_nothing` in `crates/filter/tests/language.rs`, and
`test_a_missing_value_is_not_taken_for_no_bound_or_a_removal` in `tests/test_payloads.py`.
