apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "trellis.labels" . | nindent 4 }}
spec:
  # Any two servers of different zones may be some partition's majority.
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "trellis.labels" . | nindent 6 }}
