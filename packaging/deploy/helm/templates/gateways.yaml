{{- if .Values.gateways.route }}
{{- $name := printf "%s-gateway" .Release.Name }}
{{- $gateways := .Values.gateways }}
{{- $component := dict "root" . "name" $name "values" $gateways }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
spec:
  replicas: {{ $gateways.replicas }}
  selector:
    matchLabels: {app: {{ $name }}}
  template:
    metadata:
      labels: {app: {{ $name }}}
    spec:
      {{- include "sitemirror.pod" $component | nindent 6 }}
      containers:
        - name: gateway
          {{- include "sitemirror.container" $component | nindent 10 }}
          args:
            - gateway
            - --config=/etc/sitemirror/sitemirror.yaml
            - {{ printf "--route=%v" $gateways.route | quote }}
            - --consumers=0.0.0.0:17000
            # All gateways have the same ports, so clients dial the name of the Service for every node.
            - --advertised-host={{ $name }}.{{ .Release.Namespace }}.svc
            - --http=0.0.0.0:7402
            {{- with $gateways.tlsProperties }}
            - {{ printf "--tls-properties=/etc/sitemirror/%s" . | quote }}
            {{- end }}
          ports:
            - {name: http, containerPort: 7402}
          readinessProbe:
            httpGet: {path: /ready, port: http}
            periodSeconds: 2
---
# A headless Service resolves to the pods, so it needs no entry for each of the nodes' ports.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
spec:
  clusterIP: None
  # No gateway is ready while the active site is dark. Clients must still resolve the name, to return at once after a switch.
  publishNotReadyAddresses: true
  selector: {app: {{ $name }}}
  ports:
    - {name: consumers, port: 17000}
    - {name: producers, port: 18000}
---
{{ include "sitemirror.disruptionBudget" $name }}
{{- end }}
