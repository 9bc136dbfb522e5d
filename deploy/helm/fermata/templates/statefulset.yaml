{{- $security := .Values.security }}
{{- if eq (empty $security.secret) (not $security.insecure) }}
{{- fail "Set either security.secret, which docs/containers.md shows how to make, or security.insecure=true. Without security, whoever can reach a node can run code on it." }}
{{- end }}
{{- if and (gt (int .Values.nodes) 1) (eq (empty .Values.tokenStore) (not .Values.noTokenStore)) }}
{{- fail "Set either tokenStore, as docs/containers.md shows, or noTokenStore=true to wait for an operator after a full stop." }}
{{- end }}
{{- $scheme := include "fermata.scheme" . | upper }}
{{- $readsMachine := include "fermata.readsMachine" . }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "fermata.labels" . | nindent 4 }}
spec:
  replicas: {{ .Values.nodes }}
  serviceName: {{ .Release.Name }}-pods
  # After a full stop no node is ready until all are up, so they must not wait for one another.
  podManagementPolicy: Parallel
  # With that policy, a rolling update would take a pod while another is down. See roll.yaml.
  updateStrategy: { type: OnDelete, rollingUpdate: null }
  selector:
    matchLabels: {{- include "fermata.selector" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "fermata.labels" . | nindent 8 }}
      annotations: {{- toYaml .Values.podAnnotations | nindent 8 }}
    spec:
      # A node takes up to 25 s to hand over its work and to leave its stop token.
      terminationGracePeriodSeconds: 600
      serviceAccountName: {{ .Release.Name }}
      automountServiceAccountToken: false
      # They would set variables that begin with FERMATA_.
      enableServiceLinks: false
      imagePullSecrets: {{- toYaml .Values.image.pullSecrets | nindent 8 }}
      nodeSelector: {{- toYaml .Values.nodeSelector | nindent 8 }}
      tolerations: {{- toYaml .Values.tolerations | nindent 8 }}
      {{- if .Values.onePodPerMachine }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "fermata.selector" . | nindent 18 }}
      {{- end }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "fermata.selector" . | nindent 14 }}
      securityContext: {{- include "fermata.podSecurity" . | nindent 8 }}
      {{- if $readsMachine }}
      initContainers:
        - name: zone
          {{- include "fermata.script" (list . "scripts/zone.sh") | nindent 10 }}
          env:
            - name: MACHINE
              valueFrom:
                fieldRef: { fieldPath: spec.nodeName }
          volumeMounts:
            - { name: machine, mountPath: /etc/fermata/machine }
            - { name: account, mountPath: /var/run/secrets/kubernetes.io/serviceaccount, readOnly: true }
      {{- end }}
      containers:
        - name: node
          {{- include "fermata.container" . | nindent 10 }}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            # Kubernetes copies this label from the machine, since 1.35. It is empty without one.
            - name: POD_ZONE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
            {{- with .Values.extraEnv }}
            {{- toYaml . | nindent 12 }}
            {{- end }}
          args:
            - node
            - --id=$(POD_NAME)
            - --host=$(POD_NAME).{{ .Release.Namespace }}.svc
            {{- if $readsMachine }}
            - --zone-file=/etc/fermata/machine/zone
            {{- else if .Values.zones }}
            - --zone=$(POD_ZONE)
            {{- end }}
            - --bind=0.0.0.0
            - --seeds={{ include "fermata.peers" (dict "release" .Release "count" (min 3 .Values.nodes)) }}
            - --data=/var/lib/fermata/data
            - --rebuild-after={{ .Values.rebuildAfter }}
            - --log-json
            {{- if $security.insecure }}
            - --insecure
            - --allow-host=$(POD_NAME).{{ .Release.Namespace }}.svc.cluster.local
            - --allow-host={{ .Release.Name }}.{{ .Release.Namespace }}.svc
            - --allow-host={{ .Release.Name }}.{{ .Release.Namespace }}.svc.cluster.local
            {{- else }}
            - --security=/etc/fermata/security/$(POD_NAME)
            {{- end }}
            {{- if $security.serviceHeadersSecret }}
            - --service-headers=/etc/fermata/services/headers
            {{- end }}
            {{- with .Values.tokenStore }}
            - {{ printf "--token-store=%s" . | quote }}
            {{- end }}
            {{- range .Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          ports:
            - { name: http, containerPort: 7100 }
            - { name: peer, containerPort: 7101 }
          startupProbe:
            httpGet: { path: /health/live, port: http, scheme: {{ $scheme }} }
            periodSeconds: 2
            failureThreshold: 300
          # Patient, since the cluster already works around a node that is slow or silent.
          livenessProbe:
            httpGet: { path: /health/live, port: http, scheme: {{ $scheme }} }
            timeoutSeconds: 5
            periodSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /health/ready, port: http, scheme: {{ $scheme }} }
            periodSeconds: 2
            failureThreshold: 2
          resources: {{- toYaml .Values.resources | nindent 12 }}
          volumeMounts:
            - { name: data, mountPath: /var/lib/fermata }
            - { name: tmp, mountPath: /tmp }
            - { name: marks, mountPath: /dev/shm }
            {{- if $readsMachine }}
            - { name: machine, mountPath: /etc/fermata/machine, readOnly: true }
            {{- end }}
            {{- if $security.secret }}
            - { name: security, mountPath: /etc/fermata/security, readOnly: true }
            {{- end }}
            {{- if $security.serviceHeadersSecret }}
            - { name: service-headers, mountPath: /etc/fermata/services, readOnly: true }
            {{- end }}
      volumes:
        # Native libraries are unpacked here.
        - { name: tmp, emptyDir: {} }
        # The marks that prove a disk current. They outlive a container, but must not outlive the pod.
        - { name: marks, emptyDir: { medium: Memory, sizeLimit: 16Mi } }
        {{- if $readsMachine }}
        - { name: machine, emptyDir: {} }
        # Only the first container gets the account's token.
        - name: account
          projected:
            sources:
              - serviceAccountToken: { path: token, expirationSeconds: 600 }
              - configMap: { name: kube-root-ca.crt }
        {{- end }}
        {{- if $security.secret }}
        - name: security
          secret:
            secretName: {{ $security.secret }}
            defaultMode: 288 # 0440
            items:
              {{- range $i := until (int .Values.nodes) }}
              {{- $pod := printf "%s-%d" $.Release.Name $i }}
              - { key: {{ $pod }}.pem, path: {{ $pod }}/node.pem }
              - { key: {{ $pod }}.key, path: {{ $pod }}/node.key }
              - { key: authority.pem, path: {{ $pod }}/authority.pem }
              - { key: tokens.key, path: {{ $pod }}/tokens.key }
              - { key: revoked, path: {{ $pod }}/revoked }
              {{- end }}
        {{- end }}
        {{- with $security.serviceHeadersSecret }}
        - name: service-headers
          secret: { secretName: {{ . }}, defaultMode: 288 }
        {{- end }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: { storage: {{ .Values.storage.size }} }
