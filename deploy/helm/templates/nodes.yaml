# Placement goes by name, so a pod that returns gets the namespaces that its volume has cached.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "freshet.name" . }}-node
  labels: {{- include "freshet.selector" (list . "node") | nindent 4 }}
spec:
  {{- /* An upgrade would otherwise undo what the autoscaler has done. */}}
  {{- if not .Values.node.autoscaling.enabled }}
  replicas: {{ .Values.node.replicas }}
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
