# Bug 3701: an error hid an unknown outcome

**Found by** an independent test of the clients, by reading. If a try of Rust's `resend_versioned` ended `unknown` and the next returned an error, the caller got only the error.
That says that nothing was written, but the first try might still take effect.

**Fix.** While any item is in doubt, a failed try returns the results so far.

**Test.** `a_later_error_does_not_hide_an_unknown_outcome`.
