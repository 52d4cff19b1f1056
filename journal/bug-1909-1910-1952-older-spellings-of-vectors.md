# Bugs 1909, 1910 and 1952: the older spellings of a vector

**Found by** an independent test of a user's work, with older releases of Qdrant's client.

| Bug | How it showed | Fix |
|---|---|---|
| 1910 | Over gRPC they read every vector as `[]`, since replies had only the newer field. | Replies also fill `data` and `indices`, unless the client names itself as 1.17 or later. |
| 1952 | An empty sparse vector has only `indices`, and a message with one field was rewritten as that field's value: an empty dense vector. | `Vector` has its own shape. A newer field counts alone if the older ones are given too. |
| 1909 | `search` refused `{"name", "vector"}`, and gRPC's `sparse_indices`. | `respell_vector` turns both into `using` and `nearest`. |

**The cause** of all three is that only the newest clients were tested.

**Test.** `test_the_oldest_client_writes_reads_and_searches` runs client 1.9.2 over REST and gRPC, against its own local mode. We tried 1.7.3
first, but over gRPC it reads an empty sparse vector as a dense one, whatever the server sends.

**Cost.** A gRPC client that is older than 1.17, or does not name itself, is sent each vector twice.
