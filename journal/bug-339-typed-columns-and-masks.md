# Bug 339: the fixes of 332 and 333 broke maps, and let in frames and a column of masks

**Found by** an independent test of those fixes.

**How it showed.** An Arrow map in a payload raised `AttributeError`. A pandas frame was taken for payloads, with its index as a member. A column of masked vectors was stored unmasked.

**Cause.** A map's type has no `value_type`. A frame speaks Arrow's protocol as a column does. Masks were looked for only in lists.

**Fix.** Items have the type of their list's one field, which a map has too. Only columns and Arrow's own tables count as typed. Stacking a column looks for masks.

**Cost.** None measured.

**Tests.** Those of a map, a frame and a mask in `tests/test_client_values.py`.
