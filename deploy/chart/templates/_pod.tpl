{{/* Takes the root context and a component. */}}
{{- define "custody.labels" -}}
app.kubernetes.io/name: custody
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "custody.confined" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* What the pods of replicas and workers share. Takes root, values and secret. */}}
{{- define "custody.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
terminationGracePeriodSeconds: 60
imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
volumes:
  - name: keys
    secret: {secretName: {{ .secret }}, defaultMode: 0440}
  - name: federation
    configMap: {name: {{ .root.Values.federation }}}
  - name: tmp
    emptyDir: {}
  {{- range concat .values.volumes (.volumes | default list) }}
  - {{ toJson . }}
  {{- end }}
{{- end }}

{{/* What their containers share. Takes values, and more mounts. */}}
{{- define "custody.container" -}}
{{ include "custody.confined" . }}
resources: {{ toJson .values.resources }}
env:
  - name: POD_IP
    valueFrom: {fieldRef: {fieldPath: status.podIP}}
  - {name: CUSTODY_JAVA_OPTS, value: {{ quote .values.javaOptions }}}
  {{- range .values.env }}
  - {{ toJson . }}
  {{- end }}
ports:
  - {name: health, containerPort: 8080}
startupProbe:
  httpGet: {path: /healthz, port: health}
  periodSeconds: 2
  failureThreshold: 150
livenessProbe:
  httpGet: {path: /healthz, port: health}
  timeoutSeconds: 10
readinessProbe:
  httpGet: {path: /readyz, port: health}
  periodSeconds: 2
  timeoutSeconds: 5
volumeMounts:
  - {name: keys, mountPath: /etc/custody/keys, readOnly: true}
  - {name: federation, mountPath: /etc/custody/federation, readOnly: true}
  - {name: tmp, mountPath: /tmp}
  {{- range concat .values.volumeMounts (.mounts | default list) }}
  - {{ toJson . }}
  {{- end }}
{{- end }}

{{- define "custody.args" -}}
- --dir=/etc/custody/keys
- --federation=/etc/custody/federation/federation.json
- --health=0.0.0.0:8080
{{- end }}
