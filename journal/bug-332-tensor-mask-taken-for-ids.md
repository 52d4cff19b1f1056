# Bug 332: Python took a PyTorch mask for ids 0 and 1

**Found by** an independent test of the clients, as a variant of 305. `delete(ids > 7)` deleted 0 and 1. A masked matrix was also stored with the values under its mask.

**Cause.** Only Python's and NumPy's booleans were refused. A tensor's elements are tensors, and a boolean one is a valid index.

**Fix.** An element is judged by the Python value that its `item` gives. Masked vectors are refused.

**Cost.** None measured.

**Tests.** `test_a_mask_of_tensors_is_no_list_of_ids`, with a stand-in for a tensor, and `test_what_lies_under_a_mask_is_no_vector`.
