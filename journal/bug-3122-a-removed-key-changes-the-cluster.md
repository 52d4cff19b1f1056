# Bug 3122: a removed key finishes its change of the cluster

**Found by** an independent test of calls and keys. fcdde5a4 had it too.

An admin sent the headers of `PUT /v1/cluster/settings` or of `revive`. Its key was then removed, or made read-only. The body came 25 s later, and the call succeeded.

**Cause.** A call is admitted before its body is read. The key is checked again only where a collection is named, and these calls name none.

**Fix.** Every call's key is checked again once its body has arrived. An admin key that is only confined to some collections meanwhile still passes.

**Test.** `test_a_key_that_is_removed_before_its_body_comes_cannot_change_the_cluster`.
