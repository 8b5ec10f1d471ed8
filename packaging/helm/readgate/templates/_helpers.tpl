{{- define "readgate.labels" -}}
{app.kubernetes.io/name: readgate, app.kubernetes.io/instance: {{ .Release.Name | quote }}}
{{- end }}

{{- /* What follows a pod's name in its address. */ -}}
{{- define "readgate.domain" -}}
{{ .Release.Name }}-peers.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "readgate.scheme" -}}
{{ if .Values.tlsSecretName }}HTTPS{{ else }}HTTP{{ end }}
{{- end }}
