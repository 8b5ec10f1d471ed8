# The image that you have built from the Containerfile, with its tag.
image: ""
imagePullSecrets: []

# The Secret that has the key cluster.secret, from readgate cluster secret.
secretName: readgate

# The number of pods. Before you lower it, run readgate cluster remove for each node that will go.
nodes: 3

# Flags of readgate node, such as log-level. The cluster's own settings go to readgate cluster found and cluster set.
config:
  log-format: json

# How long a stopping pod waits for agents with idle connections. Above their longest pause, a restart loses no request.
drainSeconds: 20

storage:
  size: 100Gi
  className: ""
  # A second volume holds one line from a clean stop to the next start. Keep it out of snapshots and backups.
  noteSize: 1Gi
  noteClassName: ""

# A node uses half of its container's limit, up to 5.5 GiB, unless config.memory says otherwise.
# A limit on CPU would pause the process, and can cause elections.
resources:
  requests: {cpu: "2", memory: 8Gi}
  limits: {memory: 8Gi}

# Agents' traffic must reach the pods as plain TCP, through no Ingress or sidecar.
service:
  type: ClusterIP
  port: 7400
  annotations: {}

# A Secret with tls.crt, tls.key and ca.crt, to serve agents over TLS. For commands that run in a pod, the certificate must also name 127.0.0.1.
tlsSecretName: ""
# Whether a new release may go without one, so that tokens cross the network in the clear.
insecureAgents: false

# A rollout waits while any pod is down. That takes an admission policy, which belongs to no namespace.
# If you may not make one, set this: no pod is then replaced until you delete it.
manualRollout: false

# Whether pods must be spread evenly over zones. Machines without a zone's label then get none.
spreadOverZones: true

podAnnotations: {}
nodeSelector: {}
tolerations: []
priorityClassName: ""
