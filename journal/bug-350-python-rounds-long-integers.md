# 350: Python rounded a payload's longest integers

**Found by** a review of what the documents admitted.

**How it showed.** A payload with 2^64 + 1 was stored whole, and the Python client's `get` returned it as a float. A program that upserts what it has read then stores the rounded number.

**Cause.** The client parsed every reply with orjson, which reads an integer of over 64 bits as a double (`clients/python/src/trellis/servers.py`).

**Fix.** A reply with payloads is searched for digits that pass 64 bits. If it has any, the standard library's parser reads it, which is exact. Every call's reply goes through that one function, `decoded`.

**Cost.** A reply of 4.2 MB, with 1,000 vectors of 384 and a small payload for each, took 40 ms to read where it had taken 23. With long integers it took 46 ms, against 25. Each is the best of seven runs on a busy machine.
A reply without payloads is only searched for that word.

**Test.** `test_python_returns_a_payloads_long_integer_as_it_was_sent`, which fails without the fix. It reads by `get`, `scroll`, `search` and `search_many`.
