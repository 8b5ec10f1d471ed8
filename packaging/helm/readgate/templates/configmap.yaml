{{- if not (or .Values.tlsSecretName .Values.insecureAgents) }}
{{- /* Only a release that already serves without TLS may go on so. */}}
{{- if or .Release.IsInstall (lookup "v1" "ConfigMap" .Release.Namespace .Release.Name | dig "data" "node.toml" "" | contains "tls-cert") }}
{{- fail "tokens would cross the network in the clear: set tlsSecretName, or insecureAgents=true to allow that" }}
{{- end }}
{{- end -}}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "readgate.labels" . }}
data:
  node.toml: |
    secret = "/etc/readgate/secret/cluster.secret"
    dir = "/var/lib/readgate/data"
    identity = "/var/lib/readgate/node.pem"
    admin-token-file = "/var/lib/readgate/admin.token"
    seeds-file = "/var/lib/readgate/seeds"
    note-file = "/var/lib/readgate-note/note"
    listen = ":7400"
    peer-listen = ":7500"
    tokens = "required"
    drain = "{{ int .Values.drainSeconds }}s"
    # With every pod as a seed, no second cluster can be founded while any has its data.
    seeds = [
    {{- range until (int .Values.nodes) }}
      "{{ $.Release.Name }}-{{ . }}.{{ include "readgate.domain" $ }}",
    {{- end }}
    ]
    {{- if .Values.tlsSecretName }}
    tls-cert = "/etc/readgate/tls/tls.crt"
    tls-key = "/etc/readgate/tls/tls.key"
    {{- end }}
    {{- $service := printf "%s.%s" .Release.Name .Release.Namespace }}
    {{- $hosts := index .Values.config "allowed-hosts" | default list }}
    {{- if kindIs "string" $hosts }}{{ $hosts = splitList "," $hosts }}{{ end }}
    allowed-hosts = {{ concat (list $service (print $service ".svc") (print $service ".svc.cluster.local")) $hosts | toRawJson }}
    {{- range $flag, $value := omit .Values.config "allowed-hosts" }}
    {{ $flag }} = {{ toRawJson $value }}
    {{- end }}
