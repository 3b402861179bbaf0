# The image that you have built from the Dockerfile. Required.
image: ""
# The name by which clients reach one relay, like $(NODE_NAME).meet.example.com. Required.
# This and the next two may use $(POD_NAME), $(NODE_NAME) and $(HOST_IP).
publicHost: ""
# The address by which relays of all regions reach it.
linkHost: $(HOST_IP)
# The address that it listens on. Empty is all of the node's.
listenHost: ""
ports: {link: 7000, media: 7001, https: 443}

# A Secret that has cluster.key. Its other files can be named in `cluster`, as ../secrets/FILE.
secret: trunkline
# A Secret of type kubernetes.io/tls that covers every publicHost. A renewal needs no restart.
tlsSecret: trunkline-tls

region: main
# The cluster file, less its key and defaults. Give every region the same.
cluster:
  regions:
    - {name: main, relays: []}
# Addresses of a cluster that runs already. With none, this release's first three pods begin one.
join: []

# At least three, so that the region saves its own sessions. Raise it before a large meeting: a crowd joins faster than nodes start.
minRelays: 3
maxRelays: 20
# The mean share of their cores that relays should use. A change of speaker needs the rest.
targetLoad: 0.3

# Set no CPU limit. A quota stops a relay just when a new speaker needs it most.
resources:
  requests: {cpu: 4, memory: 1Gi}
storage: {size: 20Gi, className: ""}
# A relay that leaves first hands its recordings on.
terminationGracePeriodSeconds: 900
nodeSelector: {}
tolerations: []
