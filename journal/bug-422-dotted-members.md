# 422: dotted members were nested, and `name` beside `name.1` was refused

**Found by** an independent test of the fix of 407.

**How it showed.** A structure's member `home.town` became an object. A file with both columns, as pandas makes of a CSV that repeats a name, had only bad rows.

**Cause.** Every name with a dot was taken for a path.

**Fix.** Values keep their names, as in an upsert. A column is nested only if no column of its file stands in the way. A column of nulls does not, since `json_normalize` leaves one beside those that it flattens.

**Cost.** No filter can name a member with a dot, so declaring such a column as a field is refused.

**Tests.** `test_columns_whose_names_differ_by_a_dotted_suffix_are_imported`, `test_a_dotted_column_keeps_its_name_beside_one_that_can_have_no_members`, and a dotted member in the random schemas.
