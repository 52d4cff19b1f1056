{{- if lt (int .Values.servers) 3 }}
  {{- fail "`servers` must be at least 3" }}
{{- end }}
{{- if eq (empty .Values.secret) (not .Values.insecure) }}
  {{- fail "set either `secret`, or `insecure` on a network that you trust" }}
{{- end }}
{{- if and .Values.zones (semverCompare "<1.35.0-0" .Capabilities.KubeVersion.Version) }}
  {{- fail "pods are told their zones only from Kubernetes 1.35 on; set `zones` to false" }}
{{- end }}
{{- if ne (empty .Values.certificates) (empty .Values.secret) }}
  {{- fail "set `secret` and `certificates` together, so that each pod has a key that a drain can revoke" }}
{{- end }}
{{- if ne (empty .Values.backupsClaim) (or (empty .Values.backups) (hasPrefix "s3://" .Values.backups)) }}
  {{- fail "set `backups` to s3://BUCKET/PREFIX, or to a directory together with `backupsClaim`" }}
{{- end }}
{{- $markerDisk := .Values.markerDisk }}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name }}
  {{- /* A set's claims cannot change, so an upgrade keeps the marker's as it is, or goes on without one. */}}
  {{- $markerDisk = "" }}
  {{- range rest .spec.volumeClaimTemplates }}
    {{- $markerDisk = .spec.resources.requests.storage }}
  {{- end }}
  {{- $disk := (first .spec.volumeClaimTemplates).spec.resources.requests.storage }}
  {{- /* Kubernetes respells 1024Gi as 1Ti, so only sizes in one unit are compared. */}}
  {{- $wanted := toString $.Values.disk }}
  {{- if and (ne $disk $wanted) (eq (trimAll ".0123456789" $disk) (trimAll ".0123456789" $wanted)) }}
    {{- fail (printf "`disk` is %s, and an upgrade alone cannot change it; docs/kubernetes.md says how to grow the disks" $disk) }}
  {{- end }}
{{- end }}
{{- $isRecovering := or .Values.flags .Values.stopped }}
{{- $domain := include "trellis.domain" . }}
{{- $memoryMiB := mulf .Values.memoryGiB 1024 | int }}
# One set for all zones. With a set for each, an upgrade would stop a server in every zone at once.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "trellis.labels" . | nindent 4 }}
spec:
  replicas: {{ .Values.servers }}
  serviceName: {{ .Release.Name }}-peers
  # No server becomes ready alone. Upgrades still go one pod at a time.
  podManagementPolicy: Parallel
  {{- if or $isRecovering (include "trellis.isDegraded" .) }}
  # The operator says which pods are meant, by deleting them.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  {{- else }}
  # Helm 4 can take `rollingUpdate` away again only if it has set it.
  updateStrategy: {type: RollingUpdate, rollingUpdate: {partition: 0}}
  {{- end }}
  selector:
    matchLabels: {{- include "trellis.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "trellis.labels" . | nindent 8 }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      serviceAccountName: {{ .Values.serviceAccountName }}
      automountServiceAccountToken: false
      # Their variables could begin with TRELLIS_, as the settings do.
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 7700
        runAsGroup: 7700
        fsGroup: 7700
        # A data directory whose owner changes may be taken for a restored copy.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {{ toJson .Values.seccompProfile }}
      {{- if .Values.oneServerPerNode }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "trellis.labels" . | nindent 18 }}
      {{- end }}
      {{- if .Values.zones }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "trellis.labels" . | nindent 14 }}
      {{- end }}
      containers:
        - name: trellis
          image: {{ required "set `image` to one that was built from the Dockerfile" .Values.image }}
          # Only an operator's `kubectl exec` makes /run/trellis/init, and it goes with the pod. So no
          # value, hook or lost volume can found a second cluster.
          command:
            - sh
            - -ec
            - |
              {{- if .Values.zones }}
              : "${TRELLIS_ZONE:?this pod has no label topology.kubernetes.io/zone}"
              {{- end }}
              {{- if .Values.secret }}
              rm -rf /run/trellis/tls && mkdir /run/trellis/tls
              ln -s /etc/trellis/* /run/trellis/tls
              for name in cert key; do ln -sf /etc/trellis-pod.pem /run/trellis/tls/$name.pem; done
              {{- end }}
              {{- if .Values.stopped }}
              trap 'exit 0' TERM
              while sleep 1; do :; done
              {{- else }}
              if rm /run/trellis/init 2>/dev/null; then trellis init; fi
              exec trellis serve "$@"
              {{- end }}
            - trellis
          args: {{ .Values.flags | toStrings | toJson }}
          ports:
            - {name: trellis, containerPort: 7700}
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - {name: TRELLIS_DATA, value: /var/lib/trellis/data}
            - {name: TRELLIS_MARKER_DIR, value: {{ if $markerDisk }}/var/cache/trellis{{ else }}/run/trellis{{ end }}}
            - {name: TRELLIS_ADVERTISE, value: "$(POD).{{ $domain }}:7700"}
            # A revival must know of every server.
            - name: TRELLIS_JOIN
              value: "{{ range until (int .Values.servers) }}{{ if . }},{{ end }}{{ $.Release.Name }}-{{ . }}.{{ $domain }}:7700{{ end }}"
            - {name: TRELLIS_THREADS, value: "{{ .Values.cores | ceil | int }}"}
            - {name: TRELLIS_MEMORY, value: "{{ $memoryMiB }}MiB"}
            - {name: TRELLIS_LOG_JSON, value: "true"}
            {{- if .Values.zones }}
            - name: TRELLIS_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            {{- end }}
            {{- if .Values.secret }}
            - {name: TRELLIS_TLS, value: /run/trellis/tls}
            - {name: TRELLIS_KEYS, value: /etc/trellis/keys}
            {{- else }}
            - {name: TRELLIS_INSECURE, value: "true"}
            {{- end }}
            {{- with .Values.backups }}
            - {name: TRELLIS_BACKUPS, value: {{ quote . }}}
            {{- end }}
            {{- range .Values.env }}
            - {{ toJson . }}
            {{- end }}
          envFrom: {{ toJson .Values.envFrom }}
          # A limit on CPU would pause searches. The extra memory is for the kernel's buffers.
          resources:
            {{- $limit := printf "%dMi" (add $memoryMiB (div $memoryMiB 16) 128) }}
            requests: {cpu: "{{ .Values.cores }}", memory: {{ $limit }}}
            limits: {memory: {{ $limit }}}
          # These two paths need neither TLS nor a key.
          {{- if not .Values.stopped }}
          startupProbe:
            httpGet: {path: /healthz, port: trellis}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: trellis}
            timeoutSeconds: 5
            failureThreshold: 6
          {{- end }}
          readinessProbe:
            httpGet: {path: /readyz, port: trellis}
            periodSeconds: 2
            timeoutSeconds: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/trellis}
            - {name: run, mountPath: /run/trellis}
            {{- if $markerDisk }}
            - {name: marker, mountPath: /var/cache/trellis}
            {{- end }}
            {{- if .Values.secret }}
            - {name: secret, mountPath: /etc/trellis, readOnly: true}
            # A pod sees no other's key, which would outlast the revocation of its own.
            - {name: certificates, mountPath: /etc/trellis-pod.pem, subPathExpr: $(POD), readOnly: true}
            {{- end }}
            {{- if .Values.backupsClaim }}
            - {name: backups, mountPath: {{ quote .Values.backups }}}
            {{- end }}
      volumes:
        - {name: run, emptyDir: {}}
        {{- with .Values.certificates }}
        - {name: certificates, secret: {secretName: {{ . }}}}
        {{- end }}
        {{- with .Values.backupsClaim }}
        - {name: backups, persistentVolumeClaim: {claimName: {{ . }}}}
        {{- end }}
        {{- with .Values.secret }}
        - {name: secret, secret: {secretName: {{ . }}}}
        {{- end }}
  volumeClaimTemplates:
    {{- range $name, $size := dict "data" .Values.disk "marker" $markerDisk }}
    {{- if $size }}
    - metadata:
        name: {{ $name }}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ $size }}}
    {{- end }}
    {{- end }}
