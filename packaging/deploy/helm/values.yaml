# Required. Build it from deploy/Dockerfile, for example as registry.example/sitemirror:0.3.0.
image: ""
imagePullSecrets: []
# The existing ConfigMap that holds sitemirror.yaml. Running workers reload it.
configMap: sitemirror-config

workers:
  # The name under `sites`. Without one, the release has only gateways.
  site: ""
  replicas: 3
  # The existing Secret with the site's certificates and credentials. Its files appear beside sitemirror.yaml.
  secret: sitemirror-tls
  # The port of the site's `workers` addresses.
  linkPort: 7400
  # Workers connect to the individual pods of other sites. Set this if pod addresses are not routable between sites.
  hostNetwork: false
  # The Service whose address you list under sites.NAME.workers. Use the annotations to keep a load balancer private.
  seedService:
    type: LoadBalancer
    annotations: {}
  resources:
    requests: {cpu: "2", memory: 3Gi}
    limits: {memory: 3Gi}
  env: []

gateways:
  # The name under `routes`. Without one, the release has only workers.
  route: ""
  replicas: 2
  # The existing Secret with the files of all the route's sites.
  secret: sitemirror-gateway-secrets
  # The name of a file in that Secret for `gateway --tls-properties`. Required if the brokers use TLS.
  tlsProperties: ""
  resources:
    requests: {cpu: "2", memory: 4Gi}
    limits: {memory: 4Gi}
  env: []
