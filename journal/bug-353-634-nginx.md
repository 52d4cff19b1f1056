# 353 and 634: nginx resent writes, and limited bodies

**Problem.** The docs only said to use `grpc_pass`. By default nginx repeats a `PUT` whose server falls silent, so a Qdrant upsert undid a later delete. Its limit
of 1 MiB counts a whole gRPC stream. The test lifted that limit, and the docs did not.

**Fix.** `deploy/nginx.conf`, which the tests run with only its addresses changed.

| Option | Verdict |
|---|---|
| `proxy_next_upstream off` for all calls | Safe, but searches would fail whenever a server restarts. |
| Passing TCP through | No resends or limits, but it needs a module, and the servers' certificates must name the proxy. |
| **Off for all but `GET`, `HEAD`, `POST` and `PATCH`** | Chosen. nginx moves the last two only while they are unsent. A `PUT` that meets a dead server gets 502. |

**A wrong guess.** One `upstream` with `keepalive` served both protocols at first. nginx then sent HTTP/1.1 down idle connections of gRPC, and Python could not connect. Hence two lists.
