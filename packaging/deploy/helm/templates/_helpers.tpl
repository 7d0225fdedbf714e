{{/* The pod settings of a component. The parameters are root, name and values. */}}
{{- define "sitemirror.pod" -}}
automountServiceAccountToken: false
imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  fsGroup: 10001
  seccompProfile: {type: RuntimeDefault}
topologySpreadConstraints:
  - maxSkew: 1
    topologyKey: kubernetes.io/hostname
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {app: {{ quote .name }}}
volumes:
  - name: config
    projected:
      defaultMode: 288 # 0440
      sources:
        - configMap: {name: {{ quote .root.Values.configMap }}}
        - secret: {name: {{ quote .values.secret }}}
  - name: tmp
    emptyDir: {}
{{- end }}

{{/* The container settings of a component, with the same parameters. */}}
{{- define "sitemirror.container" -}}
image: {{ required "Set image to the name of an image that was built from deploy/Dockerfile" .root.Values.image | quote }}
env:
  - name: POD_IP
    valueFrom:
      fieldRef: {fieldPath: status.podIP}
  {{- range .values.env }}
  - {{ toJson . }}
  {{- end }}
livenessProbe:
  httpGet: {path: /live, port: http}
  initialDelaySeconds: 30
resources: {{ toJson .values.resources }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  # A process that is not root cannot use SYS_NICE, so position threads have no priority here.
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: config, mountPath: /etc/sitemirror, readOnly: true}
  - {name: tmp, mountPath: /tmp}
{{- end }}

{{/* The PodDisruptionBudget of the component whose name is the parameter. */}}
{{- define "sitemirror.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ quote . }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: {{ quote . }}}
{{- end }}
