{{- if not (or .Values.workers.site .Values.gateways.route) }}
{{- fail "Set workers.site, gateways.route or both" }}
{{- end }}
{{- if .Values.workers.site }}
{{- $name := .Release.Name }}
{{- $workers := .Values.workers }}
{{- $component := dict "root" . "name" $name "values" $workers }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ quote $name }}
spec:
  replicas: {{ $workers.replicas }}
  # A new worker takes over its shards in steps.
  minReadySeconds: 30
  {{- if $workers.hostNetwork }}
  # A machine has room for one worker, because of its ports.
  strategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: 1}
  {{- end }}
  selector:
    matchLabels: {app: {{ quote $name }}}
  template:
    metadata:
      labels: {app: {{ quote $name }}}
    spec:
      {{- include "sitemirror.pod" $component | nindent 6 }}
      terminationGracePeriodSeconds: 20
      {{- if $workers.hostNetwork }}
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      {{- end }}
      containers:
        - name: worker
          {{- include "sitemirror.container" $component | nindent 10 }}
          args:
            - worker
            - --config=/etc/sitemirror/sitemirror.yaml
            - {{ printf "--site=%v" $workers.site | quote }}
            # Workers of every site connect to this address. The brackets admit both IPv4 and IPv6.
            - --advertise=[$(POD_IP)]:{{ $workers.linkPort }}
            - --http=0.0.0.0:7401
          ports:
            - {name: link, containerPort: {{ $workers.linkPort }}}
            - {name: http, containerPort: 7401}
          # Do not probe /ready: it describes the whole site, so a backlog would remove every pod from the Services.
          readinessProbe:
            httpGet: {path: /health, port: http}
            periodSeconds: 2
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-seed
  annotations: {{ toJson $workers.seedService.annotations }}
spec:
  type: {{ $workers.seedService.type }}
  selector: {app: {{ quote $name }}}
  ports:
    - {name: link, port: {{ $workers.linkPort }}, targetPort: link}
---
# The start gate and the status page. They have no authentication, so this Service stays inside the cluster.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-http
spec:
  selector: {app: {{ quote $name }}}
  ports:
    - {name: http, port: 7401, targetPort: http}
---
# Resolves to every worker, for monitoring/prometheus.yaml.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-workers
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: {{ quote $name }}}
---
{{ include "sitemirror.disruptionBudget" $name }}
{{- end }}
