# The workers of one site. docs/install.md creates the ConfigMap and the Secret.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: sitemirror
spec:
  replicas: 3
  # A new worker takes over its shards in steps.
  minReadySeconds: 30
  selector:
    matchLabels: {app: sitemirror}
  template:
    metadata:
      labels: {app: sitemirror}
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 20
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: sitemirror}
      containers:
        - name: worker
          image: registry.example/sitemirror:0.2.0
          args:
            - worker
            - --config=/etc/sitemirror/sitemirror.yaml
            - --site=north
            # Workers of every site connect to this address. The brackets admit both IPv4 and IPv6.
            - --advertise=[$(POD_IP)]:7400
            - --http=0.0.0.0:7401
          env:
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
          ports:
            - {name: link, containerPort: 7400}
            - {name: http, containerPort: 7401}
          # Do not probe /ready: it describes the whole site, so a backlog would remove every pod from the Service.
          readinessProbe:
            httpGet: {path: /health, port: http}
            periodSeconds: 2
          resources:
            requests: {cpu: "2", memory: 3Gi}
            limits: {memory: 3Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            # A process that is not root cannot use SYS_NICE, so position threads have no priority here.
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
              - secret: {name: sitemirror-tls}
        - name: tmp
          emptyDir: {}
---
# The site's seed address: list it under sites.north.workers.
apiVersion: v1
kind: Service
metadata:
  name: sitemirror-seed
spec:
  type: LoadBalancer
  selector: {app: sitemirror}
  ports:
    - {name: link, port: 7400, targetPort: link}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: sitemirror
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: sitemirror}
