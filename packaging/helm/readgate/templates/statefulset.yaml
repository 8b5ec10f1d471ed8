{{- $scheme := include "readgate.scheme" . -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "readgate.labels" . }}
spec:
  replicas: {{ .Values.nodes }}
  serviceName: {{ .Release.Name }}-peers
  # No pod is ever ready alone.
  podManagementPolicy: Parallel
  # An unwell pod withdraws only once the others are back, and turns unready three probes later. A rollout must wait for that.
  minReadySeconds: 15
  {{- if .Values.manualRollout }}
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  {{- end }}
  selector:
    matchLabels: {{ include "readgate.labels" . }}
  template:
    metadata:
      labels: {{ include "readgate.labels" . }}
      annotations: {{ merge (dict "checksum/config" (toJson .Values.config | sha256sum)) .Values.podAnnotations | toJson }}
    spec:
      automountServiceAccountToken: false
      # Those variables would start with READGATE_, like the node's own.
      enableServiceLinks: false
      terminationGracePeriodSeconds: {{ add .Values.drainSeconds 60 }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ include "readgate.labels" . }}
      {{- if .Values.spreadOverZones }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{ include "readgate.labels" . }}
      {{- end }}
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      priorityClassName: {{ quote .Values.priorityClassName }}
      containers:
        - name: readgate
          image: {{ required "set image to one that you have built from the Containerfile" .Values.image | quote }}
          args: [node, --config, /etc/readgate/config/node.toml]
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: READGATE_ADDRESS
              value: $(POD).{{ include "readgate.domain" . }}
            - name: READGATE_ID
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - name: READGATE_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            # The rest is for commands that an operator runs in the pod.
            - name: READGATE_URL
              value: {{ lower $scheme }}://127.0.0.1:7400
            - name: READGATE_TOKEN_FILE
              value: /var/lib/readgate/admin.token
            {{- if .Values.tlsSecretName }}
            - name: READGATE_CA
              value: /etc/readgate/tls/ca.crt
            {{- end }}
          ports:
            - {name: agents, containerPort: 7400}
            - {name: peers, containerPort: 7500}
          # A start may migrate the data first.
          startupProbe:
            httpGet: {path: /healthz, port: agents, scheme: {{ $scheme }}}
            periodSeconds: 1
            failureThreshold: 7200
          readinessProbe:
            httpGet: {path: /servez, port: agents, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 5
          livenessProbe:
            httpGet: {path: /healthz, port: agents, scheme: {{ $scheme }}}
            timeoutSeconds: 5
            failureThreshold: 6
          lifecycle:
            # The Service goes on sending connections for a moment after a pod is told to stop.
            preStop: {sleep: {seconds: 5}}
          resources: {{ toJson .Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/readgate}
            - {name: note, mountPath: /var/lib/readgate-note}
            - {name: config, mountPath: /etc/readgate/config, readOnly: true}
            - {name: secret, mountPath: /etc/readgate/secret, readOnly: true}
            {{- if .Values.tlsSecretName }}
            - {name: tls, mountPath: /etc/readgate/tls, readOnly: true}
            {{- end }}
      volumes:
        - name: config
          configMap: {name: {{ .Release.Name }}}
        - name: secret
          secret: {secretName: {{ quote .Values.secretName }}}
        {{- if .Values.tlsSecretName }}
        - name: tls
          secret: {secretName: {{ quote .Values.tlsSecretName }}}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ quote .Values.storage.size }}}}
    - metadata:
        name: note
        labels: {velero.io/exclude-from-backup: "true"}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.noteClassName | default .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ quote .Values.storage.noteSize }}}}
