# 633: the chart's upgrades, on a real control plane

The chart had only been rendered. `deploy/tests/test_upgrades.py` now runs it on an API server and its StatefulSet controller, with Helm 3 and 4.

- **Helm 4 could not switch to `OnDelete`,** because server-side apply does not clear the `rollingUpdate` that Kubernetes had defaulted. The chart now sets that itself.
- **An upgrade beside a dead pod stopped a second,** since `Parallel` rolls from the highest pod whatever the lower ones do. `OrderedReady` would never start a cluster, as no server is ready
  alone. A `preStop` hook that waits for the others would cover every path, but would also hang an uninstall and a recovery. So the chart looks the set up, and uses `OnDelete` if a pod is not ready.
  *Left:* a pod that fails during a rollout, and tools that only render the chart. Kubernetes's gate `MaxUnavailableStatefulSet` is meant for those, and was not tried.
- **`disk` could not be raised,** as claim templates are immutable. The guide patches the claims, and replaces the set without its pods. Letting Helm own the claims would let it delete them.

The alert on slow searches compared a quantile with 15 ms, inside the bucket from 11.3 to 16 ms, so searches of 12 ms could fire it. It now uses that bucket's bound.
