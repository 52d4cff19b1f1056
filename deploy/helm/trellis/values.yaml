# docs/kubernetes.md says how to install this chart.

# An image that was built from the Dockerfile, with its tag.
image: ""
imagePullSecrets: []

# At least 3. Drain a server before you lower this.
servers: 3

# Spreads the servers over three or more zones, and tells each its own, so that a partition's
# replicas are in different zones. It needs Kubernetes 1.35.
zones: true
# Turn this off only for a trial: one node could then take a partition's majority with it.
oneServerPerNode: true

# A Secret with ca.pem, keys and any revoked.pem.
secret: ""
# Needed with `secret`: a Secret that has each pod's certificate and private key, under the pod's name.
certificates: ""
# In place of a Secret: whoever can reach a pod may read and change the data.
insecure: false

# For each server. It has a search thread for each core.
cores: 4
memoryGiB: 16
# To raise it later, see docs/kubernetes.md.
disk: 100Gi
# A second volume for the marker, by which a server knows that its data has gone back to a snapshot.
# With "", the marker goes with the pod. To add it to a release that has none, see docs/kubernetes.md.
markerDisk: 1Gi
# It should be an SSD, bound with WaitForFirstConsumer.
storageClass: ""

# s3://BUCKET/PREFIX. The bucket's credentials come by `envFrom` or `serviceAccountName`.
backups: ""
# If `backups` is a directory instead: the ReadWriteMany volume claim to mount there.
backupsClaim: ""

# For recoveries. While either is set, a change reaches only the pods that you delete.
# Flags of `trellis serve`, such as --moved.
flags: []
# Runs no server, so that `kubectl exec` can work on the data directory.
stopped: false

# Any other setting is a variable such as TRELLIS_ERASE_WITHIN_S.
env: []
envFrom: []
serviceAccountName: default
nodeSelector: {}
tolerations: []
podAnnotations: {}
# Most runtimes' default forbids io_uring, without which a read from disk takes ten times the CPU.
# If the vectors do not fit in memory, name a profile that allows it.
seccompProfile:
  type: RuntimeDefault
