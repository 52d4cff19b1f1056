# Bug 501: a saved payload aborted servers and spoiled backups

**Found by** an independent stress test. After a change to a payload with the member `$serde_json::private::RawValue`, replies with it were 500s, filters missed it, a large
get aborted the server, and backups could not be restored. Separately, a repeated name hid its first value from the checks of depth and type.

**Cause.** serde_json's `Value` and `RawValue` both treat an object that begins with that name specially, and a merge sorts it first. Printing a large reply had an `expect`.
Payloads were checked as a `Value`, which keeps the last of a name, but stored as text.

**Fix.** Stored payloads no longer pass through either type's reader. `trellis_filter::Json` builds their values and reports repeated names, and `trellis_types::json_text` splits
and prints their text. A repeated name is refused in writes and new imports. Restores take it, since it may have been stored.

**Rejected.** Refusing the name leaves stored payloads unreadable. Escaping a letter of it does not help, since serde_json decodes escapes before it compares.

**What is left.** Over HTTP, a request with that name first in an object is a 400, as it always was. **Cost:** none known.

**Tests.** `no_name_is_special` and `a_repeated_name_is_refused_in_a_write_but_not_in_a_restore` in `crates/api/src/payload.rs`, and `no_name_hides_a_payload_from_filters`.
