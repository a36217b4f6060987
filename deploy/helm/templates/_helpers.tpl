{{/* Short enough for a suffix and the StatefulSet's revision hash to fit in a label. */}}
{{- define "freshet.name" -}}
{{- ternary .Release.Name (printf "freshet-%s" .Release.Name) (contains "freshet" .Release.Name) | trunc 44 | trimSuffix "-" -}}
{{- end }}

{{- define "freshet.labels" -}}
app.kubernetes.io/name: freshet
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The rest take a list: the chart's context, and `node` or `indexer`. */}}
{{- define "freshet.selector" -}}
{{ include "freshet.labels" (first .) }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "freshet.pod" -}}
{{- $chart := first . }}
{{- $role := last . }}
{{- $values := $chart.Values }}
{{- $own := get $values $role }}
{{- /* Before 1.35, a parallel StatefulSet ignores minReadySeconds. The pod that stops next then waits in its place. */}}
{{- $pauseSeconds := ternary 5 35 (semverCompare ">=1.35.0-0" $chart.Capabilities.KubeVersion.Version) }}
{{- $scheme := ternary "https" "http" (ne $values.tls.secret "") -}}
metadata:
  labels: {{- include "freshet.selector" . | nindent 4 }}
    {{- range $name, $value := $values.podLabels }}
    {{ $name | quote }}: {{ $value | toString | quote }}
    {{- end }}
  annotations: {{ toJson $values.podAnnotations }}
spec:
  serviceAccountName: {{ include "freshet.name" $chart }}
  # They would add variables that start with FRESHET_.
  enableServiceLinks: false
  # The pause before the signal, the two minutes that a process allows its stop by default, and a margin.
  terminationGracePeriodSeconds: {{ add $pauseSeconds 130 }}
  imagePullSecrets: {{ toJson $values.image.pullSecrets }}
  nodeSelector: {{ toJson $own.nodeSelector }}
  tolerations: {{ toJson $own.tolerations }}
  topologySpreadConstraints:
    {{- range $key := list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
    - topologyKey: {{ $key }}
      maxSkew: 1
      whenUnsatisfiable: ScheduleAnyway
      labelSelector:
        matchLabels: {{- include "freshet.selector" $ | nindent 10 }}
    {{- end }}
  securityContext:
    runAsNonRoot: true
    fsGroup: 65532
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  containers:
    - name: {{ $role }}
      image: "{{ required "image.repository is required" $values.image.repository }}:{{ $values.image.tag | default $chart.Chart.AppVersion }}"
      args:
        - {{ $role }}
        {{- range $setting, $value := $own.settings }}
        {{- /* Helm reads every number as a float, and would print a large one with an exponent. */}}
        - {{ printf "--%s=%v" $setting (ternary (int64 $value) $value (kindIs "float64" $value)) | quote }}
        {{- end }}
      envFrom: {{ toJson $values.envFrom }}
      env:
        - name: FRESHET_BUCKET
          value: {{ required "bucket is required" $values.bucket | quote }}
        {{- if and $values.createCluster $chart.Release.IsInstall }}
        # Not on an upgrade, where an empty location can only be a mistake.
        - name: FRESHET_CREATE_CLUSTER
          value: "true"
        {{- end }}
        - name: FRESHET_NAME
          valueFrom: {fieldRef: {fieldPath: metadata.name}}
        # Kubernetes copies this label from the machine since 1.35. Without it the zone is empty, and ignored.
        - name: FRESHET_ZONE
          valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
        # Peers use the address, which works at once, where a new pod's DNS name would lag.
        - name: POD_IP
          valueFrom: {fieldRef: {fieldPath: status.podIP}}
        - name: FRESHET_ADVERTISE
          value: "{{ $scheme }}://{{ ternary "[$(POD_IP)]" "$(POD_IP)" $values.ipv6 }}:{{ $values.port }}"
        - name: FRESHET_LISTEN
          value: "{{ ternary "[::]" "0.0.0.0" $values.ipv6 }}:{{ $values.port }}"
        - name: FRESHET_LOG_FORMAT
          value: json
        - name: FRESHET_ADMIN_KEY
          valueFrom:
            secretKeyRef: {name: {{ required "keys.secret is required" $values.keys.secret | quote }}, key: api-key}
        # For the tools, when they are run in the pod.
        - name: FRESHET_API_KEY
          valueFrom:
            secretKeyRef: {name: {{ required "keys.secret is required" $values.keys.secret | quote }}, key: api-key}
        - name: FRESHET_METRICS_KEY
          valueFrom:
            secretKeyRef: {name: {{ $values.keys.secret | quote }}, key: metrics-key, optional: {{ not $values.monitoring.enabled }}}
        {{- if $values.keys.hasFile }}
        - name: FRESHET_KEYS_FILE
          value: /etc/freshet/keys/keys.toml
        {{- end }}
        {{- if $values.tls.secret }}
        - name: FRESHET_TLS_CERTIFICATE
          value: /etc/freshet/tls/tls.crt
        - name: FRESHET_TLS_KEY
          value: /etc/freshet/tls/tls.key
        {{- end }}
        {{- if eq $role "node" }}
        - name: FRESHET_EXCLUSIVE_NAME
          value: {{ ne (toString $own.exclusiveName) "false" | quote }}
        - name: FRESHET_CACHE_DIR
          value: /var/cache/freshet
        - name: FRESHET_CACHE_DISK
          value: {{ $own.cache.fill | quote }}
        {{- end }}
        {{- range $name, $value := $values.env }}
        - name: {{ $name }}
          value: {{ ternary (int64 $value) $value (kindIs "float64" $value) | quote }}
        {{- end }}
      ports:
        - {name: api, containerPort: {{ $values.port }}}
      # Liveness does not depend on the bucket: a restart would not bring that back.
      livenessProbe:
        httpGet: {path: /livez, port: api, scheme: {{ upper $scheme }}}
        periodSeconds: 10
        timeoutSeconds: 5
        failureThreshold: 6
      readinessProbe:
        httpGet: {path: /readyz, port: api, scheme: {{ upper $scheme }}}
        periodSeconds: 2
        timeoutSeconds: 2
        failureThreshold: 3
      {{- if eq $role "node" }}
      # Lets the Service stop sending new connections first.
      lifecycle: {preStop: {exec: {command: [sleep, {{ $pauseSeconds | quote }}]}}}
      {{- end }}
      resources: {{ toJson $own.resources }}
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      volumeMounts:
        {{- if eq $role "node" }}
        - {name: cache, mountPath: /var/cache/freshet}
        {{- end }}
        - {name: keys, mountPath: /etc/freshet/keys, readOnly: true}
        {{- if $values.tls.secret }}
        - {name: tls, mountPath: /etc/freshet/tls, readOnly: true}
        {{- end }}
        {{- range $values.extraVolumeMounts }}
        - {{ toJson . }}
        {{- end }}
  volumes:
    - {name: keys, secret: {secretName: {{ $values.keys.secret | quote }}}}
    {{- if $values.tls.secret }}
    - {name: tls, secret: {secretName: {{ $values.tls.secret | quote }}}}
    {{- end }}
    {{- range $values.extraVolumes }}
    - {{ toJson . }}
    {{- end }}
{{- end }}
