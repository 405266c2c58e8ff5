{{- if and .Values.rollZone (not (has .Values.rollZone .Values.zones)) }}
{{- fail (printf "rollZone must be one of the zones %v" .Values.zones) }}
{{- end }}
{{- range $name, $role := .Values.roles }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{- include "varve.labels" $ | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "varve.labels" $ | nindent 6 }}
      app.kubernetes.io/component: {{ $name }}
{{- range $set := include "varve.sets" (list $ $name) | fromJsonArray }}
{{- $health := dict "path" "/health" "port" "http" "scheme" (ternary "HTTPS" "HTTP" $.Values.https) }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $set.name }}
  labels: {{- include "varve.labels" $ | nindent 4 }}
    varve/zone: {{ $set.zone | quote }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ $set.pods }}
  podManagementPolicy: Parallel
  # Kubernetes would update every zone's set at once, and so stop all replicas together.
  {{- if or (empty $set.zone) (eq $set.zone $.Values.rollZone) }}
  updateStrategy: {type: RollingUpdate}
  {{- else }}
  updateStrategy: {type: OnDelete}
  {{- end }}
  selector:
    matchLabels:
      varve/set: {{ $set.name }}
  template:
    metadata:
      annotations:
        varve/config: {{ include "varve.config" $ | sha256sum }}
      labels: {{- include "varve.labels" $ | nindent 8 }}
        app.kubernetes.io/component: {{ $name }}
        varve/set: {{ $set.name }}
        varve/zone: {{ $set.zone | quote }}
    spec:
      serviceAccountName: {{ $.Release.Name }}
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      enableServiceLinks: false
      terminationGracePeriodSeconds: 50
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      {{- $zone := ternary (dict) (dict "topology.kubernetes.io/zone" $set.zone) (empty $set.zone) }}
      nodeSelector: {{ merge $zone (default (dict) $role.nodeSelector) | toJson }}
      tolerations: {{ default (list) $role.tolerations | toJson }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              varve/set: {{ $set.name }}
      containers:
        - name: varve
          image: {{ required "Set image to one built from deploy/Dockerfile" $.Values.image | quote }}
          args:
            - node
            - --config=/etc/varve/config/node.json
            - --data-dir=/var/lib/varve/data
            - --role={{ $name }}
            - --name=$(POD_NAME)
            - --host=$(POD_IP)
            {{- with $set.zone }}
            - --zone={{ . }}
            {{- end }}
            {{- range $key, $value := $role.settings }}
            - {{ printf "--set=%s=%v" $key $value | quote }}
            {{- end }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            # A restarted replica has another address, and Java would keep the old one for 30 s.
            - name: VARVE_JAVA_OPTS
              value: {{ printf "-Dsun.net.inetaddr.ttl=1 -Dsun.net.inetaddr.negative.ttl=1 %s" (default "" $role.javaOptions) | trim | quote }}
          envFrom: {{ toJson $.Values.envFrom }}
          ports:
            - {name: http, containerPort: {{ $.Values.port }}}
            - {name: rpc, containerPort: {{ add1 $.Values.port }}}
          resources:
            requests: {cpu: {{ $role.cpu }}, memory: {{ $role.memory }}}
            limits: {memory: {{ $role.memory }}}
          readinessProbe: {httpGet: {{ toJson $health }}, periodSeconds: 2, timeoutSeconds: 2}
          # A node that waits for the others fails /health, and a restart would not help it.
          livenessProbe: {tcpSocket: {port: http}, periodSeconds: 10, failureThreshold: 12}
          {{- if has $name (list "router" "writer") }}
          # Clients are still sent here for a moment after the pod's deletion.
          lifecycle: {preStop: {exec: {command: [sleep, "5"]}}}
          {{- end }}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: config, mountPath: /etc/varve/config}
            - {name: secrets, mountPath: /etc/varve/secrets}
            - {name: data, mountPath: /var/lib/varve}
      volumes:
        - {name: config, configMap: {name: {{ $.Release.Name }}}}
        - name: secrets
          secret:
            secretName: {{ required "Set secret to a Secret with the files from `varve secrets`" $.Values.secret }}
            defaultMode: 0440
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $role.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources: {requests: {storage: {{ $role.disk }}}}
{{- end }}
{{- end }}
