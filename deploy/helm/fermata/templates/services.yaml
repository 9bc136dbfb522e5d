# A StatefulSet must name a headless Service.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-pods
  labels: {{- include "fermata.labels" . | nindent 4 }}
spec:
  clusterIP: None
  selector: {{- include "fermata.selector" . | nindent 4 }}
  ports:
    - { name: http, port: 7100 }
---
# For clients that take any ready node. No node's certificate names it, so with TLS use the nodes' own names.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "fermata.labels" . | nindent 4 }}
spec:
  selector: {{- include "fermata.selector" . | nindent 4 }}
  ports:
    - { name: http, port: 7100 }
{{- range $i := until (int .Values.nodes) }}
---
# A node's own address. It outlives the pod, so no peer waits for DNS after a restart.
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ $i }}
  labels: {{- include "fermata.labels" $ | nindent 4 }}
spec:
  # A node becomes ready only by talking to its peers.
  publishNotReadyAddresses: true
  selector:
    statefulset.kubernetes.io/pod-name: {{ $.Release.Name }}-{{ $i }}
  ports:
    - { name: http, port: 7100 }
    - { name: peer, port: 7101 }
{{- end }}
