# 781: a new field within a new field was dropped

A value was encoded in its oldest format, and once more if a field that was left out was in use. A still newer field within that one was not seen the first time, and was left out the second, with no error.

`PointSchema::named`, of format 9, is within `Settings::point_schema`, of format 7, and its first test showed this. One released field is nested so: the `strays` of a partition's far groups
were left out of the file of saved hints. They are now saved, in format 8, which that release can read.

`format::append_from` now goes on until no newer version is needed. Test: `a_new_field_within_a_new_field_is_kept`.
