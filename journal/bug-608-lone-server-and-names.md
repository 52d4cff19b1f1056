# A lone server never grew if its list had host names

**Found.** An independent test of replication listed newcomers by name, while they gave their IP addresses. The first server waited for ever.

**Cause.** It compared the two as strings.

**Fix.** It probes each awaited name, as a founder does. Only a server with no data answers a probe.

**Cost.** One message a second to each awaited name.

**Test.** `lone_disks::a_lone_server_grows_though_its_list_has_another_name_for_the_newcomer`.
