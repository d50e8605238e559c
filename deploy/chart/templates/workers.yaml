{{- if eq .Values.command "node" }}
{{- $values := .Values.workers }}
{{- $name := print .Release.Name "-worker" }}
{{- $labels := include "custody.labels" (list . "worker") }}
{{- $pod := dict "root" . "values" $values "secret" $name }}
{{- if not $values.args }}
{{- fail "give the workers your jobs in workers.args, such as {--jobs,/jobs/loans-1.jar}" }}
{{- end }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ $values.count }}
  # A worker that stops hands its jobs to the others, so a new one must be there first.
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "custody.pod" $pod | nindent 6 }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      containers:
        - name: worker
          image: {{ $values.image | default .Values.image }}
          args:
            - worker
            {{- include "custody.args" . | nindent 12 }}
            {{- range $values.args }}
            - {{ quote . }}
            {{- end }}
          {{- include "custody.container" $pod | nindent 10 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-workers
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- end }}
