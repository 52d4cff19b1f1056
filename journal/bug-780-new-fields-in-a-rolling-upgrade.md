# Bug 780: a server of format 8 ignored a request's new fields

**What happened.** Protobuf skips a field that it does not know. While a cluster rolled from format 8, a write with a `version` that reached an older server was made as if it had none, so a stale
one could overwrite a newer point. `order_by` gave the order of ids, and `exclude_groups` repeated groups. Upgraded servers refused the first two, which hid it. JSON refuses unknown members, so Python's client was safe.

| Option | Verdict |
|---|---|
| A new call for each new field | Older servers say "unimplemented", but the service doubles. |
| A mark in the collection's name, which older servers refuse | It needs no further call, but every server must strip it for ever. |
| **The client asks for the cluster's format before it first sends such a field** | Chosen. A format never falls, so it costs one call in a client's life. |

A client that is generated from the protos must do the same, or wait until the upgrade is finalized. `no_field_is_sent_to_a_cluster_that_could_ignore_it` is the test.

## Generated clients (open)

A second attempt looked for a fix that does not depend on the client. There is none.

| Idea | Why it fails |
|---|---|
| Upgraded servers refuse such writes | The older gateway drops the field as it decodes the request. What it sends on equals a write that had no version. |
| Upgraded leaders refuse all writes of older gateways | The upgrade would no longer roll. |
| Move `version` to where an older server fails or sees no point | Clients that were generated from the released protos would still send the present field, which must go on working. Every client would change, to guard a call that the cluster refuses anyway. |

It takes a client that sends versions to a cluster which has never accepted them. `test_no_server_ignores_a_version_during_an_upgrade_from_format_8` shows it on 5b5237a6, and is expected to fail there.
