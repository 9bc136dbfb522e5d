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

# Such as s3://BUCKET/tokens?region=REGION. The pods keep there the proof that their disks are
# current, so that the cluster goes on by itself after most of them were replaced. It is required
# for more than one node. Never restore it to an earlier state. See docs/failures.md.
tokenStore: ""
# Does without a token store, and so without a bucket. It is off because the cluster then waits for
# an operator whenever most replicas of a shard have been replaced at once. Turn it on only for a
# trial. See journal/proving-disks.md.
noTokenStore: false

# Gives each node the zone of its machine, so that no zone holds most of a shard's replicas. Before
# Kubernetes 1.35 that takes a ClusterRole which can read machines. Turn it off only with one zone.
zones: true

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
