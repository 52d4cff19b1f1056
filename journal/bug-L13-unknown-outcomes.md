# L13: unknown outcomes that were reported as failures

**How it showed.** By reading. `trellis.proto` said that a write which fails with a `trellis-error` changed nothing, which is false of
`deadline_exceeded` and `internal`. The Rust client reported a create, a drop or a setting whose connection broke as `Unavailable`, which
means that nothing was done.

**Cause.** The client made no difference between a change that it could not send and one whose connection broke after it was sent.

**Fix.** The comment now says what docs/api.md does. The client reports such a change as `DeadlineExceeded`, whose outcome is unknown
(`Failure::of_change`), and likewise an import whose connection breaks after its last row. The server does the same when `Configure` fails
after it has changed a setting.

**Test.** `a_create_drop_or_setting_is_unavailable_only_if_it_was_certainly_not_taken`. The cases of the import and of the server have none.

## Cost
None, except that callers see another code.
