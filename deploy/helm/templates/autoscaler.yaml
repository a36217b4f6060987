{{- with .Values.node.autoscaling }}
{{- if .enabled }}
# It asks for as many nodes as the greater of its two metrics calls for.
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ include "freshet.name" $ }}-node
  labels: {{- include "freshet.selector" (list $ "node") | nindent 4 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: {{ include "freshet.name" $ }}-node}
  minReplicas: {{ $.Values.node.replicas }}
  maxReplicas: {{ .maxReplicas }}
  metrics:
    - type: Pods
      pods:
        metric: {name: freshet_offered_load}
        target: {type: AverageValue, averageValue: {{ .offeredLoad | quote }}}
    - type: Pods
      pods:
        metric: {name: freshet_cache_fullness}
        target: {type: AverageValue, averageValue: {{ .cacheFullness | quote }}}
  behavior:
    # Cold queries cost several times as much, so the load looks higher until new nodes are warm.
    scaleUp:
      stabilizationWindowSeconds: 60
      policies: [{type: Percent, value: 50, periodSeconds: 180}]
    # One at a time, so that each finds warm heirs among nodes that stay.
    scaleDown:
      stabilizationWindowSeconds: 900
      policies: [{type: Pods, value: 1, periodSeconds: 300}]
{{- end }}
{{- end }}
