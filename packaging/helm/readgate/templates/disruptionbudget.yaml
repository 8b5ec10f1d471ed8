apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "readgate.labels" . }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ include "readgate.labels" . }}
