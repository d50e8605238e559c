{{- /*
Each replica is a StatefulSet of its own, so that its pod has no other replica's keys, and its
number need not be an ordinal.
*/}}
{{- $values := .Values.replicas }}
{{- $data := dict "name" "data" "mountPath" "/var/lib/custody" }}
{{- range $values.numbers }}
{{- $number := toString (int .) }}
{{- $name := printf "%s-replica-%s" $.Release.Name $number }}
{{- $labels := printf "%s\ncustody/replica: %q" (include "custody.labels" (list $ "replica")) $number }}
{{- $pod := dict "root" $ "values" $values "secret" $name "mounts" (list $data) }}
{{- if eq $.Values.command "node" }}
{{- $signing := dict "name" "signing" "secret" (dict "secretName" (print $name "-signing") "defaultMode" 0440) }}
{{- $_ := set $pod "volumes" (list $signing) }}
{{- $_ := set $pod "mounts" (list $data (dict "name" "signing" "mountPath" "/etc/custody/keys/signing" "readOnly" true)) }}
{{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
  annotations: {{ toJson (get $values.service.annotationsByNumber $number | default dict) }}
spec:
  type: {{ $values.service.type }}
  selector: {{- $labels | nindent 4 }}
  # A replica becomes ready only once the others have reached it.
  publishNotReadyAddresses: true
  ports:
    - {name: grpc, port: {{ $values.port }}}
    - {name: quic, port: {{ $values.port }}, protocol: UDP}
    - {name: https, port: {{ add1 $values.port }}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: 1
  # Otherwise an upgrade would restart every replica at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.storage.className }}
        storageClassName: {{ . }}
        {{- end }}
        resources: {requests: {storage: {{ $values.storage.size }}}}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "custody.pod" $pod | nindent 6 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ $values.topologyKey }}
              labelSelector:
                matchLabels: {{- include "custody.labels" (list $ "replica") | nindent 18 }}
      {{- if $values.recovery }}
      initContainers:
        - name: recovery
          image: {{ $.Values.image }}
          command:
            - sh
            - -c
            - 'cd /var/lib/custody; [ -e data ] || { mkdir -p new && echo {{ int $values.recovery }} >new/recovering && sync new/recovering && mv new data; }'
          volumeMounts: [{{ toJson $data }}]
          {{- include "custody.confined" . | nindent 10 }}
      {{- end }}
      containers:
        - name: replica
          image: {{ $.Values.image }}
          args:
            - {{ $.Values.command }}
            {{- include "custody.args" . | nindent 12 }}
            - --data=/var/lib/custody/data
            - --bind=$(POD_IP)
            {{- range $key, $value := merge dict (get $values.settingsByNumber $number | default dict) $values.settings }}
            - {{ printf "--set=%s=%s" $key $value | quote }}
            {{- end }}
          {{- include "custody.container" $pod | nindent 10 }}
{{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-replicas
spec:
  minAvailable: {{ sub (len $values.numbers) 1 }}
  selector:
    matchLabels: {{- include "custody.labels" (list . "replica") | nindent 6 }}
