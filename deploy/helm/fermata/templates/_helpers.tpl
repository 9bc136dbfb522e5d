{{- define "fermata.selector" -}}
app.kubernetes.io/name: fermata
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{- define "fermata.labels" -}}
{{ include "fermata.selector" . }}
app.kubernetes.io/version: {{ .Chart.AppVersion | quote }}
app.kubernetes.io/managed-by: {{ .Release.Service }}
{{- end }}

{{- define "fermata.scheme" -}}
{{ ternary "http" "https" .Values.security.insecure }}
{{- end }}

{{/* The peer addresses of the first `count` pods. */}}
{{- define "fermata.peers" -}}
{{- $peers := list }}
{{- range $i := until (int .count) }}
{{- $peers = append $peers (printf "%s-%d.%s.svc:7101" $.release.Name $i $.release.Namespace) }}
{{- end }}
{{- join "," $peers }}
{{- end }}
