apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "trellis.labels" . | nindent 4 }}
spec:
  selector: {{- include "trellis.labels" . | nindent 4 }}
  ports:
    - {name: trellis, port: 7700}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-peers
  labels: {{- include "trellis.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # A server becomes ready only by reaching the others.
  publishNotReadyAddresses: true
  selector: {{- include "trellis.labels" . | nindent 4 }}
  ports:
    - {name: trellis, port: 7700}
