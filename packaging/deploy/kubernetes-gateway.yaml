# The gateways of one route, in the applications' cluster. docs/gateway.md describes the files.
# Clients use bootstrap.servers=sitemirror-gateway:17000 to consume, and sitemirror-gateway:18000 to produce.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: sitemirror-gateway
spec:
  replicas: 2
  selector:
    matchLabels: {app: sitemirror-gateway}
  template:
    metadata:
      labels: {app: sitemirror-gateway}
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: sitemirror-gateway}
      containers:
        - name: gateway
          image: registry.example/sitemirror:0.2.0
          args:
            - gateway
            - --config=/etc/sitemirror/sitemirror.yaml
            - --route=default
            - --consumers=0.0.0.0:17000
            # All gateways have the same ports, so clients dial the name of the Service for every node.
            - --advertised-host=sitemirror-gateway.$(NAMESPACE).svc
            - --http=0.0.0.0:7402
            # Required if the brokers use TLS:
            # - --tls-properties=/etc/sitemirror/gateway-tls.properties
          env:
            - name: NAMESPACE
              valueFrom:
                fieldRef: {fieldPath: metadata.namespace}
          ports:
            - {name: http, containerPort: 7402}
          readinessProbe:
            httpGet: {path: /ready, port: http}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /live, port: http}
            initialDelaySeconds: 30
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/sitemirror, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: sitemirror-config}
              - secret: {name: sitemirror-gateway-secrets}
        - name: tmp
          emptyDir: {}
---
# A headless Service resolves to the pods, so it needs no entry for each of the nodes' ports.
apiVersion: v1
kind: Service
metadata:
  name: sitemirror-gateway
spec:
  clusterIP: None
  # No gateway is ready while the active site is dark. Clients must still resolve the name, to return at once after a switch.
  publishNotReadyAddresses: true
  selector: {app: sitemirror-gateway}
  ports:
    - {name: consumers, port: 17000}
    - {name: producers, port: 18000}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: sitemirror-gateway
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: sitemirror-gateway}
