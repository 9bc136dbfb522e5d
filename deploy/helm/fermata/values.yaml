image:
  # Where you have pushed the image of deploy/Dockerfile. There is no public one.
  repository: fermata
  # The chart's appVersion, if empty.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

# Before you lower it, drain the nodes with the highest numbers: see docs/containers.md.
nodes: 3

security:
  # The Secret with the files of 'fermata certify'. docs/containers.md shows how to make it.
  secret: ""
  # No TLS and no tokens: whoever can reach a node can run code on it, which is why it is off.
  # It saves the certificates and up to a tenth of the CPU. Turn it on only in a network that nobody
  # else can reach. See journal/locking-the-doors.md.
  insecure: false
  # A Secret whose key 'headers' is the file for --service-headers.
  serviceHeadersSecret: ""

# Such as s3://BUCKET/tokens?region=REGION. Each pod that stops leaves its stop tokens there, so after
# all have stopped, any majority can go on. Otherwise the last pod must return too. It is off because
# it needs a store, which must never be restored to an earlier state. See journal/evictions.md.
tokenStore: ""

# Gives each node the zone of its machine, so that no zone holds most of a shard's replicas. Before
# Kubernetes 1.35 that takes a ClusterRole which can read machines. Turn it off only with one zone.
zones: true

# Such as 60s. A replica with an undamaged disk then counts after that long without proof that the
# disk is current. Leave it empty if a volume could ever come back from a snapshot: that
# would lose commits, which is why it is off. Otherwise it spares a wait for a node that is gone,
# whose length was not measured. See journal/limits/T16-trusted-disks.md.
trustDiskAfter: ""

# How long a pod may be away before its replicas are rebuilt on other nodes. Moving a pod and its
# volume takes longer than restarting a process.
rebuildAfter: 2m

# More flags for 'fermata node', such as --journal-retention=6h.
extraArgs: []
# More variables, as in a container's env.
extraEnv: []

storage:
  size: 50Gi
  # Every commit waits for two syncs, so choose a class with fast ones.
  className: ""

resources:
  requests: { cpu: "2", memory: 4Gi }
  # No limit for CPU: a throttled node looks slow to its peers, and is set aside.
  limits: { memory: 4Gi }

# No two pods on one machine. Turn it off only for a trial.
onePodPerMachine: true
nodeSelector: {}
tolerations: []
podAnnotations: {}
# Such as those that give the pods access to a bucket.
serviceAccountAnnotations: {}
