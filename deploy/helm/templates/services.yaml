apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ include "freshet.name" . }}
  labels: {{- include "freshet.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.serviceAccount.annotations }}
automountServiceAccountToken: false
---
# For clients. Any node takes any request.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "freshet.name" . }}
  labels: {{- include "freshet.selector" (list . "node") | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "freshet.selector" (list . "node") | nindent 4 }}
  ports:
    - {name: api, port: {{ .Values.port }}, targetPort: api}
---
# Every node and indexer, ready or not, for Prometheus.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "freshet.name" . }}-members
  labels: {{- include "freshet.selector" (list . "members") | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "freshet.labels" . | nindent 4 }}
  ports:
    - {name: api, port: {{ .Values.port }}, targetPort: api}
