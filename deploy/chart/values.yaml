# See docs/kubernetes.md. The release's name begins the name of everything that it makes.

# The image that deploy/image/build made, with its tag. Required.
image: ""
imagePullSecrets: []

# `node` for a zone, or `sink`.
command: node

# A ConfigMap that has the key federation.json.
federation: custody-federation

replicas:
  # Replica N takes its keys from the Secret RELEASE-replica-N.
  numbers: [1, 2, 3]
  # The port of their addresses. They use the next one too.
  port: 7000
  # Each becomes a --set, such as {offsite: "s3://ledger/log?region=eu-north-1"}.
  settings: {}
  # For one replica, such as {"1": {city: oslo}}.
  settingsByNumber: {}
  # Only while the sink is being recovered: what `custody ledger recover` wrote in data/recovering.
  recovery: 0
  storage: {size: 50Gi, className: ""}
  # Each replica has a Service of this type. Other sites must reach it by TCP and by UDP.
  service: {type: ClusterIP, annotationsByNumber: {}}
  # No two replicas share a value of this label of their nodes.
  topologyKey: kubernetes.io/hostname
  # A limit on CPU would stall a leader. The heap may grow to half of the memory.
  resources: {requests: {cpu: 2, memory: 6Gi}, limits: {memory: 6Gi}}
  javaOptions: ""
  env: []
  volumes: []
  volumeMounts: []

# A sink has none. They take their keys from the Secret RELEASE-worker.
workers:
  count: 2
  # The default is `image`.
  image: ""
  # Such as [--jobs, /jobs/loans-1.jar]. Required for a zone.
  args: []
  resources: {requests: {cpu: 2, memory: 2Gi}, limits: {memory: 2Gi}}
  javaOptions: ""
  env: []
  volumes: []
  volumeMounts: []
