apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "readgate.labels" . }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{ include "readgate.labels" . }}
  ports:
    # The name and the protocol tell a mesh not to act as an HTTP proxy.
    - {name: tcp-agents, appProtocol: tcp, port: {{ .Values.service.port }}, targetPort: agents}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-peers
  labels: {{ include "readgate.labels" . }}
spec:
  clusterIP: None
  # Pods must find each other before any is ready.
  publishNotReadyAddresses: true
  selector: {{ include "readgate.labels" . }}
  ports:
    - {name: tcp-peers, appProtocol: tcp, port: 7500, targetPort: peers}
