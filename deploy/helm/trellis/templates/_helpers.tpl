{{- define "trellis.labels" -}}
app.kubernetes.io/name: trellis
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{/* What follows a pod's name in its address. */}}
{{- define "trellis.domain" -}}
{{ .Release.Name }}-peers.{{ .Release.Namespace }}.svc
{{- end }}

{{/*
Not empty if the release has a pod that is not ready. Kubernetes would roll on regardless, from the
highest pod down, and the first that it stopped could take a partition's majority with it.
*/}}
{{- define "trellis.isDegraded" -}}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name }}
  {{- if lt (int .status.readyReplicas) (int .spec.replicas) }}true{{ end }}
{{- end }}
{{- end }}
