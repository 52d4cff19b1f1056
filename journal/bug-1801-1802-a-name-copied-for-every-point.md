# Bugs 1801 and 1802: a name was copied for every point or member

**Found by** an independent test of memory at the limits. One Qdrant request of 0.2 to 0.6 MB took a server of 512 MiB past 2 GiB.

**Cause.** The limits counted a request's bytes, but its cost was a product. An upsert's `batch` form copied each vector's name, of up to 128 KiB, for each of 10,000 ids, before
any name was checked (1801). `set_payload` spelt its `key` out before each of 6,000 members (1802).

**Fix.** `by_name` decodes every JSON map of vectors, and Qdrant's gRPC passes through it too. It now refuses a name of over 128 bytes, which no vector can have.
A `key` times its members may take 512 KiB, which allows 64 bytes before as many members as a payload holds.

**A sibling.** Legal names still cost far more than their text: 16 vectors of one number, for 10,000 ids, are 0.6 MB of JSON and tens of megabytes as maps. Nothing claimed that, so a few such
requests at once passed `--memory`. A JSON body with named vectors now claims it before it is parsed, and a `batch` before it is turned into points. With no room, the call waits up to 3 s and gets 429.

**Another, in Trellis's own gRPC.** An upsert of 19,000 points with 16 empty vectors each has 1.6 MB, and takes forty times that once it is decoded. Twenty-four callers took a server of 192 MiB to 257.
The pass that counts each point's vectors before decoding now also sizes their maps, which are charged and claimed. The same flood peaks at 117 MiB. These claims are still estimates.

**Tests.** `a_long_name_or_key_is_refused_before_it_is_copied` and `upserts_of_many_small_named_vectors_wait_for_the_memory_that_they_take`, with one of the same name for gRPC in `tests/test_limits.py`.
