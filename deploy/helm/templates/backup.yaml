{{- if .Values.backup.to }}
{{- $own := .Values.backup }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ include "freshet.name" . }}-backup
  labels: {{- include "freshet.selector" (list . "backup") | nindent 4 }}
spec:
  # Only one command at a time may change the backups.
  replicas: {{ $own.replicas | int | min 1 }}
  strategy: {type: Recreate}
  selector:
    matchLabels: {{- include "freshet.selector" (list . "backup") | nindent 6 }}
  template:
    metadata:
      labels: {{- include "freshet.selector" (list . "backup") | nindent 8 }}
        {{- range $name, $value := .Values.podLabels }}
        {{ $name | quote }}: {{ $value | toString | quote }}
        {{- end }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      serviceAccountName: {{ $own.serviceAccountName | default (include "freshet.name" .) }}
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
      nodeSelector: {{ toJson $own.nodeSelector }}
      tolerations: {{ toJson $own.tolerations }}
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: backup
          image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
          args:
            - backup
            - --follow
            - {{ printf "--to=%s" $own.to | quote }}
            - "--metrics-listen={{ ternary "[::]" "0.0.0.0" .Values.ipv6 }}:{{ .Values.port }}"
            {{- if $own.keep }}
            - {{ printf "--keep=%v" $own.keep | quote }}
            {{- end }}
            {{- range $own.rekey }}
            - {{ printf "--rekey=%s" . | quote }}
            {{- end }}
          envFrom: {{ toJson (concat .Values.envFrom $own.envFrom) }}
          env:
            - name: FRESHET_BUCKET
              value: {{ .Values.bucket | quote }}
            {{- range $name, $value := mergeOverwrite (deepCopy .Values.env) $own.env }}
            - name: {{ $name }}
              value: {{ ternary (int64 $value) $value (kindIs "float64" $value) | quote }}
            {{- end }}
          ports:
            # Not `api`, whose scrapes may need TLS and would send it a key.
            - {name: metrics, containerPort: {{ .Values.port }}}
          resources: {{ toJson $own.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts: {{ toJson .Values.extraVolumeMounts }}
      volumes: {{ toJson .Values.extraVolumes }}
{{- if .Values.monitoring.enabled }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ include "freshet.name" . }}-backup
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  selector:
    matchLabels: {{- include "freshet.selector" (list . "backup") | nindent 6 }}
  podMetricsEndpoints:
    - port: metrics
      interval: 15s
      relabelings:
        - {action: replace, targetLabel: job, replacement: {{ include "freshet.name" . }}}
        - {action: replace, targetLabel: instance, replacement: backup}
{{- end }}
{{- end }}
