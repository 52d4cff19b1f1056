# Installing

## The problem
Trying Trellis took a clone, a build and two installs, and there was nothing for Kubernetes. Only the chosen options were built.

## The wheel
A hook of the Python client's build backend adds the program. It takes a binary that is built already, so the tests pay seconds for it, and no second build.
`LocalClient` holds a pipe to `trellis cluster run`, which holds pipes to its servers. So nothing outlives a notebook that is killed, as it would with `cluster up` and an exit handler.

## Founding a cluster on Kubernetes
| Option | |
|---|---|
| Pod 0 runs `init` if its volume is empty, or while a value is set | It may run again after volumes are lost, and values stay set. |
| A pre-install hook | Tools that only render charts may run it at every sync. |
| **One `kubectl exec`, which leaves a file that goes with the pod** | Nothing can repeat it. The price is that `helm install --wait` does not end by itself. |

## Zones
A StatefulSet for each zone would work on any Kubernetes. But an upgrade rolls all sets at once, which stops a server in every zone, and a disruption budget does not hold rollouts back.
So there is one set, and a pod reads its zone from the label that Kubernetes 1.35 copies from its node.

## A wrong guess
That a proxy without HTTP/2 can be told by the error's text. The same nginx gave different errors from run to run. The advice is now given whenever the first call connects, and then fails without an answer in gRPC.
