# Required: the image that you built from deploy/Dockerfile.
image: ""
imagePullSecrets: []

# Required: object storage, such as s3://analytics/varve?region=eu-west-1.
objects: ""

# Required: a Secret that holds the files which `varve secrets` wrote.
secret: ""

# Whether that Secret also has https.crt and https.key. Without them, a proxy must end TLS.
https: true

# Values of the nodes' label topology.kubernetes.io/zone. Each role's pods are dealt out among them.
# Neither this list nor meta.count can be changed later, since they give the replicas their names.
zones: []

# The one zone whose pods are restarted to take up a change. Upgrade with each zone in turn.
# Without zones, each role's pods are restarted one at a time.
rollZone: ""

# Every pod serves HTTP here, and other nodes on the next port.
port: 8400

# Where the service offers the Postgres protocol. Routers serve it on their port plus 2 if https is
# true, or else only if the setting postgres.port names a port.
postgresPort: 5432

# Settings for every node, as quoted strings. A role may have its own too.
settings: {}

# More environment for every node, such as a secretRef with AWS credentials.
envFrom: []

# For example eks.amazonaws.com/role-arn.
serviceAccountAnnotations: {}

serviceType: ClusterIP
clusterDomain: cluster.local

# A role may also have a storageClass, a nodeSelector, tolerations and javaOptions.
roles:
  meta: {count: 3, cpu: 2, memory: 8Gi, disk: 20Gi}
  writer: {count: 3, cpu: 2, memory: 4Gi, disk: 5Gi}
  store: {count: 6, cpu: 4, memory: 16Gi, disk: 200Gi}
  router: {count: 3, cpu: 2, memory: 4Gi, disk: 5Gi}
  worker: {count: 2, cpu: 4, memory: 8Gi, disk: 100Gi}
