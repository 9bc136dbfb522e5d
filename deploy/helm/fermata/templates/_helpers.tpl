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

{{/* Not empty if a pod must ask for its zone. From 1.35 on, Kubernetes copies the label to the pod. */}}
{{- define "fermata.readsMachine" -}}
{{- if and .Values.zones (semverCompare "<1.35.0-0" .Capabilities.KubeVersion.Version) }}yes{{ end }}
{{- end }}

{{- define "fermata.podSecurity" -}}
runAsNonRoot: true
runAsUser: 10001
runAsGroup: 10001
fsGroup: 10001
fsGroupChangePolicy: OnRootMismatch
seccompProfile: { type: RuntimeDefault }
{{- end }}

{{/* What all containers have in common. */}}
{{- define "fermata.container" -}}
image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
imagePullPolicy: {{ .Values.image.pullPolicy }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
{{- end }}

{{/* A container that runs a script. It takes a list of the chart and the script's path. */}}
{{- define "fermata.script" -}}
{{- $chart := first . -}}
{{ include "fermata.container" $chart }}
resources:
  requests: { cpu: 50m, memory: 128Mi }
  limits: { memory: 128Mi }
command:
  - bash
  - -c
  - |
    {{- $chart.Files.Get "scripts/api.sh" | nindent 4 }}
    {{- $chart.Files.Get (last .) | nindent 4 }}
{{- end }}
