# S5: limits that did not hold as stated

| Stated | How it showed, and its cause | Fix |
|---|---|---|
| No body is read without a key | `/healthz` read one | A caller with no key has no body read, on any route. |
| Headers get 30 s from their first byte | Not those of a second request, if they began in the first one's packet or came by HTTP/2 | `connections/framing.rs` follows the bytes, and tells when headers begin and end. |
| Headers are at most 64 KiB | One read could take them past that and finish them. 552a22b reworded the limit | No read goes past the limit, and the wording is restored. |
| Other requests are at most 1 MiB | Creating a collection named `upsert` could send 32 MiB | A collection's name is not taken for a call's. |
| The environment beats the file | Not for a switch that was `false` | The file's switch counts only if the variable is unset. |

**Tests.** `no_body_is_asked_of_a_caller_with_no_key`, `headers_may_reach_their_limit_and_not_pass_it`, the tests in `framing.rs`, and
`an_unprotected_server_does_not_listen_beyond_loopback`.

## Cost
Every request's headers are scanned once more. That was not measured.
