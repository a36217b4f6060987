# Required: the bucket, the image and the Secret with the keys. See docs/operating/deploying.md.

# s3://bucket/prefix, or the same with az:// or gs://. One release is one cluster, and needs a prefix of its own.
bucket: ""
# Whether `helm install` creates a cluster if the bucket holds none. `helm upgrade` never does.
# Set it to false to install on existing data. Tools that use `helm template` always seem to
# install, so with those set it to false once the cluster exists.
createCluster: true

image:
  # Where you pushed the image built from the Dockerfile. The tag defaults to the chart's appVersion.
  repository: ""
  tag: ""
  pullSecrets: []

keys:
  # A Secret whose entry `api-key` is a key that may do everything. Its entry `metrics-key`,
  # which `monitoring.enabled` needs, is a different key that may only read the metrics.
  secret: ""
  # Whether it also has an entry `keys.toml`, made by `freshet key`. Changes to that need no restart.
  # It gives each tenant a key of its own; there is no gain to measure. It is off because the Secret
  # may lack that entry. Turn it on once there is more than one tenant. See journal/access.md.
  hasFile: false

tls:
  # A Secret of type kubernetes.io/tls. With it the port speaks only TLS, to clients and to peers.
  # That hides keys and rows from the network, at a cost that was not measured. It is off because it needs
  # a certificate. Turn it on unless the whole network is trusted. See journal/peer-transport.md.
  secret: ""

# For nodes and indexers alike: AWS_REGION, AWS_ENDPOINT, and so on.
env: {}
# Such as `- secretRef: {name: bucket-credentials}`, where the service account gives none.
envFrom: []
# Such as `azure.workload.identity/use: "true"`.
podLabels: {}
podAnnotations: {}
# As in a pod's spec. They can hold a private store's certificate authority, for example.
extraVolumes: []
extraVolumeMounts: []

serviceAccount:
  # Such as `eks.amazonaws.com/role-arn`.
  annotations: {}

port: 8080
# Whether pods' addresses are IPv6.
# It gains nothing but working there, and is off because most clusters use IPv4. It has no journal
# entry.
ipv6: false

service:
  type: ClusterIP
  annotations: {}

node:
  replicas: 3
  autoscaling:
    # Keeps between `replicas` and `maxReplicas` nodes, by the load that they are offered and by their caches.
    # It saves the nodes that a peak needs for the rest of the day; that gain was not measured. It is off because it
    # needs an adapter that gives Kubernetes those two metrics. Turn it on where one runs. See journal/hot-sets.md.
    enabled: false
    maxReplicas: 12
    # The means of `freshet_offered_load` and `freshet_cache_fullness` to aim for, in thousandths.
    offeredLoad: 150m
    cacheFullness: 550m
  # A StatefulSet starts a pod only when the last of that name has ended, so replaced pods need no
  # `freshet fence`. Never force-delete a pod whose machine may be frozen.
  exclusiveName: true
  # Settings as in freshet.example.toml, such as `backlog-limit: 512MiB`.
  settings: {}
  cache:
    # The volume, and how much of it the cache fills. A local NVMe class is best.
    volumeSize: 100Gi
    fill: 80GiB
    storageClass: ""
  # The memory cache is a quarter of the memory limit. There is no CPU limit, since throttling
  # shows in the slowest queries; on a shared machine, set `threads` instead.
  resources:
    requests: {cpu: "4", memory: 16Gi}
    limits: {memory: 16Gi}
  nodeSelector: {}
  tolerations: []

indexer:
  replicas: 2
  # Settings as in `freshet indexer --help`, such as `memory: 8GiB`. That is by default a quarter of the limit below.
  settings: {}
  resources:
    requests: {cpu: "4", memory: 16Gi}
    limits: {memory: 16Gi}
  nodeSelector: {}
  tolerations: []

backup:
  # With a URL such as s3://my-backups/freshet, one pod runs `freshet backup --follow`. See docs/operating/backups.md.
  to: ""
  # Older backups are removed. Without it, one from each hour stays for ever.
  keep: 30d
  # Set it to 0 while you erase from the backups.
  replicas: 1
  # As for --rekey, such as `["*=default"]`.
  rekey: []
  # Beside those above, such as BACKUP_AWS_REGION.
  env: {}
  envFrom: []
  # An account of its own keeps the nodes out of the backups. The default is theirs.
  serviceAccountName: ""
  resources:
    requests: {cpu: "1", memory: 4Gi}
    limits: {memory: 4Gi}
  nodeSelector: {}
  tolerations: []

monitoring:
  # A ServiceMonitor and the alert rules, for the Prometheus operator.
  # Without alerts, damage and stalls can go unseen; that gain was not measured. It is off because
  # an install fails without the operator's resource types. Turn it on wherever that operator runs.
  # See journal/monitoring.md.
  enabled: false
  # Those that your Prometheus selects by.
  labels: {}
  # How Prometheus checks the certificate if TLS is on, such as `serverName` and `ca`.
  tlsConfig: {}
  # A ConfigMap with the dashboard, labelled for Grafana's sidecar.
  # It spares importing the dashboard by hand; there is no gain to measure. It is off because only
  # that sidecar reads it. Turn it on where the sidecar runs. See journal/monitoring.md.
  dashboard: false
