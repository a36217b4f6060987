apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ include "freshet.name" . }}-indexer
  labels: {{- include "freshet.selector" (list . "indexer") | nindent 4 }}
spec:
  replicas: {{ .Values.indexer.replicas }}
  selector:
    matchLabels: {{- include "freshet.selector" (list . "indexer") | nindent 6 }}
  template: {{- include "freshet.pod" (list . "indexer") | nindent 4 }}
