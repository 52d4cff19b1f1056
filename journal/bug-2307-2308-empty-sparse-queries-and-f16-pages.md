# Bugs 2307 and 2308: an empty sparse query, and a page of `f16` vectors

**Found by** an independent test of the clients.

**2307.** A sparse query with no terms got 400, "no dense vector". With no `indices` it was taken for a dense one. The plan now goes by the vector's name, and the reply is full and
empty. Test: `test_a_sparse_query_with_no_terms_has_no_hits`.

**2308.** A scroll's page of named `f16` vectors passed gRPC's 4 MB. Pages were cut by stored bytes, and those vectors double in a reply. Both kinds of scroll now count
each point's encoded length. Test: `test_a_page_of_f16_vectors_fits_grpcs_limit`.
