# 107: a throw-away cluster joined a real one

**Found by** an independent test that used Trellis as a new user would.

**How it showed.** With `TRELLIS_JOIN` set, the servers of `trellis demo` or `LocalClient` joined that cluster, took replicas, and deleted them as they closed.

**Cause.** They inherited their starter's whole environment, and with it every setting of `serve`.

**Fix.** A local server inherits only a short list of `TRELLIS_` variables, which tune it and cannot say where it belongs (`crates/local/src/environment.rs`). A list of what
to remove would have missed `TRELLIS_CONFIG`, and each later setting.

**Cost.** Other settings must be given as flags of `trellis cluster up`.

**Test.** `a_local_cluster_joins_no_other_whatever_its_environment_names`.
