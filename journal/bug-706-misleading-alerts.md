# Alerts missed outages, and fired for absent ids

**Found.** An independent test of everyday use resolved the alert for a total outage by starting a replacement server. It also found failures through an alias in no metric, and
absent ids counted as failures.

**Cause.** A server with no cluster reported zeros. Calls were counted only once their collection had been looked up, and then whatever their error.

**Fix.** Unknown figures are left out, and `TrellisUnreachable` needs a member. A failed lookup is counted for the collection that the server last knew by that name. Callers'
mistakes are not counted. That left out a Qdrant call that failed in a get, a scroll or by its `timeout`, and any write by filter that failed to find its points. Those now count too.

**Cost.** Such a call counts as one item, however many it had.

**Test.** `test_each_failed_search_or_write_counts_once_for_its_collection`, `monitoring::failures_through_an_alias_are_counted_and_absent_ids_are_not` and `monitoring::a_server_that_waits_to_join_reports_no_figure_of_the_cluster`.
