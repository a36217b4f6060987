{{- if .Values.monitoring.enabled }}
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata:
  name: {{ include "freshet.name" . }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  selector:
    matchLabels: {{- include "freshet.selector" (list . "members") | nindent 6 }}
  endpoints:
    - port: api
      interval: 15s
      authorization:
        credentials: {name: {{ .Values.keys.secret | quote }}, key: metrics-key}
      {{- if .Values.tls.secret }}
      scheme: https
      tlsConfig: {{ toJson .Values.monitoring.tlsConfig }}
      {{- end }}
      relabelings:
        - {action: replace, targetLabel: job, replacement: {{ include "freshet.name" . }}}
        - {action: replace, targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_name]}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ include "freshet.name" . }}
  labels: {{ toJson .Values.monitoring.labels }}
spec: {{- .Files.Get "monitoring/alerts.yml" | nindent 2 }}
{{- end }}
{{- if .Values.monitoring.dashboard }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ include "freshet.name" . }}-dashboard
  labels: {grafana_dashboard: "1"}
data:
  freshet.json: {{ .Files.Get "monitoring/dashboard.json" | quote }}
{{- end }}
