# Placement goes by name, so a pod that returns gets the namespaces that its volume has cached.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "freshet.name" . }}-node
  labels: {{- include "freshet.selector" (list . "node") | nindent 4 }}
spec:
  {{- if not .Values.node.autoscaling.enabled }}
  replicas: {{ .Values.node.replicas }}
  {{- else }}
  {{- /* An upgrade keeps the number that is running. Without the field, Kubernetes would go back to one. */}}
  {{- with lookup "apps/v1" "StatefulSet" .Release.Namespace (printf "%s-node" (include "freshet.name" .)) }}
  replicas: {{ if .spec.replicas }}{{ .spec.replicas }}{{ else }}{{ $.Values.node.replicas }}{{ end }}
  {{- end }}
  {{- end }}
  serviceName: {{ include "freshet.name" . }}-members
  podManagementPolicy: Parallel
  # Gives a restarted node time to take its namespaces back before the next one stops.
  minReadySeconds: 30
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Delete, whenScaled: Delete}
  selector:
    matchLabels: {{- include "freshet.selector" (list . "node") | nindent 6 }}
  template: {{- include "freshet.pod" (list . "node") | nindent 4 }}
  volumeClaimTemplates:
    - metadata: {name: cache}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ .Values.node.cache.volumeSize }}}}
        {{- with .Values.node.cache.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "freshet.name" . }}-node
  labels: {{- include "freshet.selector" (list . "node") | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "freshet.selector" (list . "node") | nindent 6 }}
