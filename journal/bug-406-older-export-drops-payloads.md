# 406: an older `export` dropped every payload

**Found by** an independent test of the known issues.

**How it showed.** `trellis export` of d7f54cc or e9ff9b4 exited 0 on a newer cluster, and its file had no payloads.

**Cause.** Protobuf readers skip fields that they do not know, and the server did not ask what a caller knows.

**Fix.** The server refuses a first call for ids that comes from tonic with no `cursor`. The Rust client has sent an empty one ever since payloads exist, so 54b9b63d's is served, and so are other languages' stubs. Refusing only collections that have payloads was rejected: nothing short of reading every point says so.

**Cost.** A program with tonic stubs of its own must begin with an empty `cursor`. Files that such an export has already written cannot be told from whole ones.

**Tests.** `test_an_older_export_drops_no_payload_silently`.
