# 350: Python rounds a payload's longest integers (open)

**Found by** a review of what the documents admitted.

**How it showed.** A payload with 2^64 + 1 was stored whole, and the Python client's `get` returned it as a float. A program that upserts what it has read then stores the rounded number.

**Cause.** The client parses replies with orjson, which reads an integer of over 64 bits as a double (`clients/python/src/trellis/servers.py`).

**No fix was tried.** The standard library's parser is exact, and could read the replies that have such a number.

**Test.** `test_python_returns_a_payloads_long_integer_as_it_was_sent`, which is expected to fail.
